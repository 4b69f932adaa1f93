//! A store in memory, which fails as a test tells it to.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Url,
    worker::{Backend, Call, Worker},
};
use crate::{Lane, lock};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Weather {
    Fine,
    /// All calls share so many bytes a second.
    Slow(u32),
    /// The same, behind a buffer that takes each upload at once.
    Buffered(u32),
    /// Each call takes so many milliseconds.
    Far(u64),
    Hung,
    /// This share of the calls fail.
    Failing(f64),
    /// Half of the puts get no answer, and land up to a minute later.
    LatePuts,
    /// Listings lack what was put in this weather.
    StaleLists,
}

pub struct State {
    pub objects: BTreeMap<String, Bytes>,
    pub weather: Weather,
    pub calls: usize,
    /// The objects that it lists, but refuses to read.
    pub refused: BTreeSet<String>,
    unlisted: BTreeSet<String>,
    free_at: Instant,
    dice: StdRng,
}

#[derive(Clone)]
pub struct Fake {
    pub url: Url,
    state: Arc<Mutex<State>>,
}

impl Fake {
    /// It serves a URL of its own, so no request leaves the process.
    pub fn new(seed: u64) -> Self {
        let state = State {
            objects: BTreeMap::new(),
            weather: Weather::Fine,
            calls: 0,
            refused: BTreeSet::new(),
            unlisted: BTreeSet::new(),
            free_at: Instant::now(),
            dice: StdRng::seed_from_u64(seed),
        };
        let url = format!("s3://fake-{:x}?endpoint=http://127.0.0.1:1", rand::random::<u64>());
        let fake = Self { url: url.parse().unwrap(), state: Mutex::new(state).into() };
        for lane in [Lane::Log, Lane::Bulk, Lane::Reads] {
            Worker::install((url.clone(), lane), Arc::new(fake.clone()));
        }
        fake
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    /// A store in fine weather with the same objects.
    pub fn copy(&self) -> Self {
        let copy = Self::new(0);
        copy.state().objects = self.state().objects.clone();
        copy
    }

    pub fn target(&self) -> tollgate_wire::StoreTarget {
        tollgate_wire::StoreTarget { url: self.url.to_string(), public_key: None, id: None }
    }

    /// Flips a bit in each byte of an object.
    pub fn damage(&self, name: &str) {
        let mut state = self.state();
        let bytes = Vec::from_iter(state.objects[name].iter().map(|it| it ^ 1));
        state.objects.insert(name.into(), bytes.into());
    }

    /// Takes as long as a call that moves these bytes does, and fails if that would.
    async fn pass(&self, bytes: usize, is_upload: bool, call: &Call) -> Result<()> {
        const PIECE_BYTES: usize = 16 << 10;
        self.state().calls += 1;
        let weather = self.state().weather;
        match weather {
            Weather::Far(ms) => sleep(Duration::from_millis(ms)).await,
            Weather::Hung => std::future::pending().await,
            Weather::Failing(share) => ensure!(!self.state().dice.random_bool(share), "it is busy"),
            Weather::Slow(rate) | Weather::Buffered(rate) => {
                let is_hidden = is_upload && weather == Weather::Buffered(rate);
                call.note_sent(if is_hidden { bytes } else { 0 });
                for start in (0..=bytes).step_by(PIECE_BYTES) {
                    let time =
                        Duration::from_secs(PIECE_BYTES.min(bytes - start + 1) as u64) / rate;
                    let free_at = self.state().free_at.max(Instant::now()) + time;
                    self.state().free_at = free_at;
                    sleep_until(free_at).await;
                    if !is_hidden {
                        call.note_progress();
                    }
                }
            }
            Weather::Fine | Weather::LatePuts | Weather::StaleLists => {}
        }
        Ok(())
    }
}

#[async_trait::async_trait]
impl Backend for Fake {
    fn slots(&self) -> usize {
        32
    }

    async fn put(&self, name: &str, bytes: Bytes, call: Call) -> Result<()> {
        self.pass(bytes.len(), true, &call).await?;
        // Its writer's buffer may be far larger.
        let bytes = Bytes::copy_from_slice(&bytes);
        let delay_s = {
            let mut state = self.state();
            if state.weather == Weather::StaleLists {
                state.unlisted.insert(name.into());
            }
            if state.weather != Weather::LatePuts || state.dice.random() {
                state.objects.insert(name.into(), bytes);
                return Ok(());
            }
            state.dice.random_range(1..60)
        };
        let (fake, name) = (self.clone(), name.to_owned());
        tokio::spawn(async move {
            sleep(Duration::from_secs(delay_s)).await;
            fake.state().objects.insert(name, bytes);
        });
        std::future::pending().await
    }

    async fn get(
        &self,
        name: &str,
        range: Option<Range<u64>>,
        call: Call,
    ) -> Result<Option<Bytes>> {
        ensure!(!self.state().refused.contains(name), "it is archived");
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        let cut = |it: &Bytes| it.slice(it.len().min(start as usize)..it.len().min(end as usize));
        let bytes = self.state().objects.get(name).map(cut);
        self.pass(bytes.as_ref().map_or(0, Bytes::len), false, &call).await.map(|()| bytes)
    }

    async fn has(&self, name: &str, call: Call) -> Result<bool> {
        self.pass(0, false, &call).await.map(|()| self.state().objects.contains_key(name))
    }

    async fn list(&self, folder: &str, after: Option<&str>, call: Call) -> Result<Vec<String>> {
        self.pass(0, false, &call).await?;
        let (state, folder) = (self.state(), folder.trim_matches('/'));
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let is_listed =
            |it: &&String| state.weather != Weather::StaleLists || !state.unlisted.contains(*it);
        let names = state.objects.range(prefix.clone()..).map(|it| it.0).filter(is_listed);
        let names = names.map_while(|it| it.strip_prefix(&prefix)?.split('/').next());
        Ok(names.filter(|&it| Some(it) > after).map(String::from).collect())
    }
}
