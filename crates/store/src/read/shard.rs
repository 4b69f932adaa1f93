//! Finding one's way in a shard's log: its end, and the object that has a given time.

use std::fmt;

use anyhow::{Context, Result, bail};

use crate::{
    Key,
    bucket::Bucket,
    layout::{LogHeader, LogName, WRITERS_COMPARED, Writer},
    object::{Object, Unsound, unless_unsound},
};

/// A search steps over this many unsound objects in a row, in case it does not need them.
const UNSOUND_MAX: u64 = 8;

pub struct Shard {
    pub bucket: Bucket,
    pub key: Option<Key>,
}

/// The last object of a shard's log.
pub struct End {
    pub name: LogName,
    pub header: LogHeader,
}

impl Shard {
    pub async fn read(&self, name: LogName) -> Result<Object<LogHeader>> {
        Object::read(&self.bucket, &name.path()).await
    }

    /// What users call it.
    pub fn name(&self) -> String {
        self.bucket.full_name("").trim_end_matches('/').into()
    }

    /// The end of its log, unless it has two and none of the `branches` chooses. Objects that are later than
    /// `until_ms` may be unsound.
    pub async fn end(&self, branches: &[String], until_ms: u64) -> Result<End> {
        let mut writers = Writer::list(&self.bucket).await?;
        if let Some(&chosen) = writers.iter().find(|it| branches.contains(&it.name())) {
            writers = vec![chosen];
        }
        Writer::order_by_lineage(&mut writers, &self.bucket).await?;
        let recent = Vec::from_iter(writers.iter().rev().take(WRITERS_COMPARED).copied());
        writers.sort_by_key(|it| (it.term, it.number));
        let end = loop {
            let writer = writers
                .pop()
                .with_context(|| format!("the store has no log in {}", self.name()))?;
            if let Some(end) = self.end_of(writer, until_ms).await? {
                break end;
            }
        };
        let ours = end.name.writer;
        let later = Vec::from_iter(recent.iter().copied().take_while(|&it| it != ours));
        for other in recent.into_iter().filter(|it| (it.term, it.nonce) != (ours.term, ours.nonce))
        {
            let is_suspect = |last_index| {
                later.contains(&other)
                    || other.term == ours.term
                    || last_index >= end.header.led_index
            };
            let name = other.last(&self.bucket).await?;
            let known = name.and_then(|it| end.header.footing.ends.get(&it.hash()));
            if known.is_some_and(|&it| !is_suspect(it)) {
                continue;
            }
            let theirs = unless_unsound(self.end_of(other, 0).await).with_context(|| {
                format!(
                    "cannot tell whether {} has two histories; to follow its latest leader without \
                     reading the others' logs, pass --branch {}",
                    self.name(),
                    ours.name()
                )
            })?;
            let Some(theirs) = theirs.flatten() else { continue };
            if is_suspect(theirs.header.last.index) {
                let [first, second] = [&end, &theirs].map(|it| {
                    format!("--branch {} ends at {} ms", it.name.writer.name(), it.header.last_ms)
                });
                bail!(
                    "{} has two histories, because the shard has lost commits or a copy of its cluster \
                     has run; choose one: {first}, and {second}",
                    self.name()
                );
            }
        }
        Ok(end)
    }

    /// The header of the last object of its latest writer.
    pub async fn last_header(&self) -> Result<Option<LogHeader>> {
        let Some(writer) = Writer::list(&self.bucket).await?.pop() else { return Ok(None) };
        Ok(self.end_of(writer, 0).await?.map(|it| it.header))
    }

    async fn end_of(&self, writer: Writer, until_ms: u64) -> Result<Option<End>> {
        let Some(last) = writer.last(&self.bucket).await? else { return Ok(None) };
        let error = match self.read(last).await {
            Ok(object) => return Ok(Some(End { name: last, header: object.header })),
            Err(error) if error.is::<Unsound>() => error,
            Err(error) => return Err(error),
        };
        for name in
            (last.number.saturating_sub(UNSOUND_MAX)..last.number).rev().map(|it| last.at(it))
        {
            let header = unless_unsound(self.read(name).await)?.map(|it| it.header);
            if let Some(header) = header.filter(|it| it.last_ms > until_ms) {
                return Ok(Some(End { name, header }));
            }
        }
        Err(error)
    }

    /// The last object, up to `last`, that does not begin after this time. Also says whether that has all of the
    /// shard's entries until then. It may not if a gap follows, or the end of the log.
    pub async fn find(
        &self,
        mut last: LogName,
        at_ms: u64,
    ) -> Result<(LogName, Object<LogHeader>, bool)> {
        let mut next = None;
        loop {
            // The time is most likely near the end, so the search gallops back from there.
            let (mut low, mut high, mut step) = (None, last.number + 1, 1);
            while low.map_or(0, |it| it + 1) < high {
                let probe = low.map_or(high.saturating_sub(step), |it: u64| it.midpoint(high));
                if self.begins_after(last.at(probe), high, at_ms).await? {
                    (high, step) = (probe, step.saturating_mul(2));
                } else {
                    low = Some(probe);
                }
            }
            let Some(found) = low.map(|it| last.at(it)) else {
                next = Some(last.at(0));
                last = self
                    .read(last.at(0))
                    .await?
                    .header
                    .previous
                    .with_context(|| self.too_early())?;
                continue;
            };
            let object = self.read(found).await?;
            let is_whole = match if found == last { next } else { Some(found.at(found.number + 1)) }
            {
                _ if object.header.last_ms > at_ms => true,
                Some(next) => self.read(next).await?.header.after.index <= object.header.last.index,
                None => false,
            };
            return Ok((found, object, is_whole));
        }
    }

    /// Goes by the first sound object from `name` on. The one with number `high` is known to begin after the time.
    async fn begins_after(&self, name: LogName, high: u64, at_ms: u64) -> Result<bool> {
        for number in name.number..high.min(name.number + UNSOUND_MAX) {
            if let Some(object) = unless_unsound(self.read(name.at(number)).await)? {
                return Ok(object.header.after_ms > at_ms);
            }
        }
        Ok(high <= name.number + UNSOUND_MAX)
    }

    pub fn too_early(&self) -> TooEarly {
        TooEarly(self.name())
    }
}

/// The first books of the shard with this name are later than the place that is sought.
#[derive(Debug)]
pub struct TooEarly(String);

impl fmt::Display for TooEarly {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the store has no whole copy of {} from that time or before", self.0)
    }
}
