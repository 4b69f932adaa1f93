//! An operator's word about a disk, given through a file in the server's data folder.
//!
//! A replica that waits to rejoin may not know which tokens have been revoked, so no token can give
//! such an order. Being able to write to the data folder is the proof instead. A server takes only
//! the orders that are written while it runs, so a volume that is rolled back cannot repeat one.

use std::{
    fmt,
    fs::{self, File, Permissions},
    io::{self, ErrorKind, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::Duration,
};

use tollgate_wire::Node;

use crate::events::{Event, Notifier};

/// Holds a random number, and the order.
const ORDER: &str = "order";
/// Holds the same number, and the answer.
const ANSWER: &str = "order-answer";
const WATCH_INTERVAL: Duration = Duration::from_millis(200);

/// What an operator can say of a server's disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    /// It has not gone back in time. This does for all its replicas what a mark does, and no more.
    Vouch,
    /// These replicas are to go by it, whatever speaks against it. With none named, all that wait are.
    Override(Vec<Node>),
}

impl Order {
    fn parse(text: &str) -> Option<Self> {
        match text.split_once(' ').unwrap_or((text, "")) {
            ("vouch", "") => Some(Self::Vouch),
            ("override", names) => parse_nodes(names).map(Self::Override),
            _ => None,
        }
    }
}

impl fmt::Display for Order {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Vouch => write!(f, "vouch"),
            Self::Override(nodes) => write!(f, "override {}", names(nodes)),
        }
    }
}

/// What a server has made of an order.
#[derive(Debug, PartialEq, Eq)]
pub enum Answer {
    /// It has been carried out, and has reached these replicas.
    Reached(Vec<Node>),
    /// Nothing has been done, because a replica that it is meant for is still loading.
    Loading,
}

impl Answer {
    fn parse(text: &str) -> Option<Self> {
        if text == "loading" { Some(Self::Loading) } else { parse_nodes(text).map(Self::Reached) }
    }
}

impl fmt::Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Reached(nodes) => write!(f, "{}", names(nodes)),
            Self::Loading => write!(f, "loading"),
        }
    }
}

/// An order that has been left for a server. Dropping it takes it back, unless it has been read.
pub struct GivenOrder {
    dir: PathBuf,
    number: String,
}

impl GivenOrder {
    /// Leaves `order` in a server's data folder.
    pub fn new(dir: &Path, order: &Order) -> io::Result<Self> {
        let number = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        let given = Self { dir: dir.into(), number: number.to_string() };
        write(&dir.join(ORDER), &given.number, &order.to_string())?;
        Ok(given)
    }

    /// The server's answer, once it has given one.
    pub fn answer(&self) -> Option<Answer> {
        Answer::parse(&self.own_text(ANSWER)?)
    }

    fn own_text(&self, name: &str) -> Option<String> {
        read(&self.dir.join(name)).filter(|it| it.0 == self.number).map(|(_, text)| text)
    }
}

impl Drop for GivenOrder {
    fn drop(&mut self) {
        for name in [ORDER, ANSWER].into_iter().filter(|name| self.own_text(name).is_some()) {
            fs::remove_file(self.dir.join(name)).ok();
        }
    }
}

/// Reports each later order in `dir` from a thread of its own, and writes the server's answer.
pub fn watch(dir: &Path, notifier: Notifier) -> io::Result<()> {
    let (order, answer) = (dir.join(ORDER), dir.join(ANSWER));
    match fs::remove_file(&order) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    let take = move || {
        let (number, text) = read(&order)?;
        fs::remove_file(&order).ok()?;
        let (sender, reply) = mpsc::channel();
        notifier.send(Event::Order(Order::parse(&text)?, sender));
        write(&answer, &number, &reply.recv().ok()?.to_string()).ok()
    };
    let watch = move || {
        loop {
            take();
            thread::sleep(WATCH_INTERVAL);
        }
    };
    thread::Builder::new().name("orders".into()).spawn(watch).map(drop)
}

fn read(path: &Path) -> Option<(String, String)> {
    let file = fs::read_to_string(path).ok()?;
    file.split_once('\n').map(|(number, text)| (number.into(), text.into()))
}

/// The file appears whole, and the server can read it even if root has written it.
fn write(path: &Path, number: &str, text: &str) -> io::Result<()> {
    let draft = path.with_extension(number);
    let mut file = File::create_new(&draft)?;
    let mut publish = || {
        file.set_permissions(Permissions::from_mode(0o644))?;
        write!(file, "{number}\n{text}")?;
        fs::rename(&draft, path)
    };
    publish().inspect_err(|_| _ = fs::remove_file(&draft))
}

fn names(nodes: &[Node]) -> String {
    Vec::from_iter(nodes.iter().map(Node::to_string)).join(" ")
}

fn parse_nodes(names: &str) -> Option<Vec<Node>> {
    names.split_whitespace().map(|name| name.parse().ok()).collect()
}
