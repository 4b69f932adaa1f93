//! Which of a lane's sockets have news, so that a turn costs nothing for those that do not.

use std::{
    mem,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Wake, Waker},
};

use futures::task::AtomicWaker;

#[derive(Default)]
pub struct Wakes(Arc<Shared>);

#[derive(Default)]
struct Shared {
    woken: Mutex<Vec<usize>>,
    lane: AtomicWaker,
}

struct Keyed(usize, Arc<Shared>);

impl Wakes {
    /// A waker that notes `key`, and wakes the lane.
    pub fn waker(&self, key: usize) -> Waker {
        Arc::new(Keyed(key, self.0.clone())).into()
    }

    /// Replaces `keys` with those that have been noted, and has `cx` woken by the next.
    pub fn take(&self, cx: &Context<'_>, keys: &mut Vec<usize>) {
        self.0.lane.register(cx.waker());
        keys.clear();
        mem::swap(&mut *self.0.woken(), keys);
    }
}

impl Shared {
    fn woken(&self) -> MutexGuard<'_, Vec<usize>> {
        self.woken.lock().expect("nothing panics with it")
    }
}

impl Wake for Keyed {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.1.woken().push(self.0);
        self.1.lane.wake();
    }
}
