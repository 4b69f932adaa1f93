//! An operator's word about a disk, given through a file in the server's data folder.
//!
//! A replica that waits to rejoin may not know which tokens have been revoked, so no token can give
//! such an order. Being able to write to the data folder is the proof instead. A server takes only
//! the orders that are written while it runs, so a volume that is rolled back cannot repeat one.
//!
//! The server makes the files when it starts, and they are written in place, so that an order needs
//! no room on the disk.

use std::{
    fmt,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::mpsc::{self, Sender},
    thread,
    time::Duration,
};

use rustix::fs::{Mode, OFlags};
use tollgate_wire::Node;
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64;

use crate::events::{Event, Notifier};

/// Holds a random number, and the order.
const ORDER: &str = "order";
/// Holds the same number, and the answer.
const ANSWER: &str = "order-answer";
/// The room that is kept for each. It holds the names of a thousand replicas.
const FILE_BYTES: usize = 8 << 10;
const WATCH_INTERVAL: Duration = Duration::from_millis(200);

/// What an operator can say of a server's disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// It has not gone back in time. This does for all its replicas what a mark does, and no more.
    Vouch,
    /// These replicas are to go by it, whatever speaks against it. With none named, all that wait are.
    Override(Vec<Node>),
    /// These other machines will not come back, so their seats are to count as empty disks.
    Lost(Vec<String>),
}

impl Order {
    fn parse(text: &str) -> Option<Self> {
        match text.split_once(' ').unwrap_or((text, "")) {
            ("vouch", "") => Some(Self::Vouch),
            ("override", names) => parse_nodes(names).map(Self::Override),
            ("lost", names) => Some(Self::Lost(names.split(' ').map(String::from).collect())),
            _ => None,
        }
    }
}

impl fmt::Display for Order {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Vouch => write!(f, "vouch"),
            Self::Override(nodes) => write!(f, "override {}", names(nodes)),
            Self::Lost(machines) => write!(f, "lost {}", machines.join(" ")),
        }
    }
}

/// What a server has made of an order.
#[derive(Debug, PartialEq, Eq)]
pub enum Answer {
    /// It has been carried out, and has reached these replicas.
    Reached(Vec<Node>),
    /// It must be repeated, because a replica that it is meant for is still loading.
    Loading,
    /// A replica objects for this reason, which may pass within so many milliseconds.
    NotYet(u64, String),
    /// A replica objects for this reason, which will not pass by itself.
    Refused(String),
}

impl Answer {
    /// The answer for two sets of replicas together. An order is repeated until every replica that
    /// can take it has, so a refusal counts only after that.
    pub(crate) fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Reached(some), Self::Reached(more)) => Self::Reached([some, more].concat()),
            (Self::Reached(_), other)
            | (Self::Refused(_), other @ (Self::Loading | Self::NotYet(..))) => other,
            (first, _) => first,
        }
    }

    fn parse(text: &str) -> Option<Self> {
        match text.split_once(' ').unwrap_or((text, "")) {
            ("loading", "") => Some(Self::Loading),
            ("not-yet", rest) => {
                let (ms, reason) = rest.split_once(' ')?;
                Some(Self::NotYet(ms.parse().ok()?, reason.into()))
            }
            ("refused", reason) => Some(Self::Refused(reason.into())),
            _ => parse_nodes(text).map(Self::Reached),
        }
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Reached(nodes) => write!(f, "{}", names(nodes)),
            Self::Loading => write!(f, "loading"),
            Self::NotYet(ms, reason) => write!(f, "not-yet {ms} {reason}"),
            Self::Refused(reason) => write!(f, "refused {reason}"),
        }
    }
}

/// An order that has been left for a server. Dropping it takes it back, unless it has been read.
pub struct GivenOrder {
    path: PathBuf,
    number: String,
}

impl GivenOrder {
    /// Leaves `order` in a server's data folder. It fails with `NotFound` until the server has made
    /// the file for that.
    pub fn new(dir: &Path, order: &Order) -> io::Result<Self> {
        let number = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        let given = Self { path: dir.join(ORDER), number: number.to_string() };
        write(&given.path, &given.number, &order.to_string())?;
        Ok(given)
    }

    /// The server's answer, once it has given one.
    pub fn answer(&self) -> Option<Answer> {
        Answer::parse(&self.own_text(&self.path.with_file_name(ANSWER))?)
    }

    fn own_text(&self, path: &Path) -> Option<String> {
        read(path).filter(|it| it.0 == self.number).map(|(_, text)| text)
    }
}

impl Drop for GivenOrder {
    fn drop(&mut self) {
        if self.own_text(&self.path).is_some() {
            write(&self.path, &self.number, "").ok();
        }
    }
}

/// Reports each later order in `dir` from a thread of its own, and writes the server's answer.
pub fn watch(
    dir: &Path,
    loops: Vec<Notifier>,
    goes_on: impl Fn() -> bool + Send + 'static,
) -> io::Result<()> {
    let (order, answer) = (dir.join(ORDER), dir.join(ANSWER));
    let files = [order.clone(), answer.clone()];
    let clear_both = move || files.iter().try_for_each(|path| clear(path));
    // A server starts without them, as it may have to on a full disk, and then keeps trying.
    let mut is_ready =
        clear_both().inspect_err(|error| warn!(%error, "cannot take orders yet")).is_ok();
    let mut last = None;
    let mut take = move || {
        let (number, text) = read(&order).filter(|it| Some(&it.0) != last.as_ref())?;
        let number = last.insert(number);
        write(&answer, number, &carry_out(&Order::parse(&text)?, &loops)?.to_string()).ok()
    };
    let watch = move || {
        while goes_on() {
            is_ready = is_ready || clear_both().is_ok();
            is_ready.then(&mut take);
            thread::sleep(WATCH_INTERVAL);
        }
    };
    thread::Builder::new().name("orders".into()).spawn(watch).map(drop)
}

/// Gives an order to every loop. A replica that is loading finds a vouch in the mark, but would miss an
/// override. There is no answer if the server is stopping.
fn carry_out(order: &Order, loops: &[Notifier]) -> Option<Answer> {
    if let Order::Override(named) = order
        && ask_all(loops, Event::WhoIsLoading)?
            .iter()
            .flatten()
            .any(|it| named.is_empty() || named.contains(it))
    {
        return Some(Answer::Loading);
    }
    warn!(%order, "an operator has given an order about this disk");
    ask_all(loops, |answer| Event::Order(order.clone(), answer))?.into_iter().reduce(Answer::and)
}

fn ask_all<T>(loops: &[Notifier], question: impl Fn(Sender<T>) -> Event) -> Option<Vec<T>> {
    let ask = |notifier: &Notifier| {
        let (sender, answer) = mpsc::channel();
        notifier.send(question(sender));
        answer.recv().ok()
    };
    loops.iter().map(ask).collect()
}

/// Makes the file if need be, and fills it with zeros.
fn clear(path: &Path) -> io::Result<()> {
    let file = open(path, OFlags::WRONLY).or_else(|_| {
        fs::remove_file(path).ok();
        open(path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)
    })?;
    file.write_all_at(&[0; FILE_BYTES], 0)
}

/// Root may be the caller, and must not follow a link that the folder's owner has made.
fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    Ok(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?.into())
}

/// Gives the number and the text, unless they are being written.
fn read(path: &Path) -> Option<(String, String)> {
    let file = io::read_to_string(open(path, OFlags::RDONLY).ok()?).ok()?;
    let mut lines = file.lines();
    let (number, text) = lines.next().zip(lines.next())?;
    file.starts_with(&record(number, text)).then(|| (number.into(), text.into()))
}

fn write(path: &Path, number: &str, text: &str) -> io::Result<()> {
    open(path, OFlags::WRONLY)?.write_all_at(record(number, text).as_bytes(), 0)
}

/// Ends with a checksum. What follows that in a file is left over from earlier ones.
fn record(number: &str, text: &str) -> String {
    let lines = format!("{number}\n{text}\n");
    format!("{lines}{:x}\n", xxh3_64(lines.as_bytes()))
}

fn names(nodes: &[Node]) -> String {
    Vec::from_iter(nodes.iter().map(Node::to_string)).join(" ")
}

fn parse_nodes(names: &str) -> Option<Vec<Node>> {
    names.split_whitespace().map(|name| name.parse().ok()).collect()
}
