//! Taking up new certificates on a network that is running.
//!
//! A connection is only as good as the certificates that began it, so after a change every connection
//! that we have dialled is dialled again. The old one is *retired*: we write nothing new to it, and
//! read it until the other end closes it in favour of the new one. So the replicas see no peer go
//! away. Any other connection whose certificate has been rotated out is closed at once.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_wire::tls::{ReplicaTls, Watched};

use super::{Hangup, Id, Message, Network, connection::Party};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The new dials are spread over this time, so that no turn has many handshakes.
const REDIALS_SPREAD: Duration = Duration::from_millis(500);
/// How long a retired connection is still heard, at most.
const RETIREMENT: Duration = Duration::from_secs(1);

pub struct Renewal {
    files: Watched<ReplicaTls>,
    in_use: Arc<ReplicaTls>,
    check_at: Instant,
    /// The connections that are yet to be retired, and when.
    due: VecDeque<(Instant, Id)>,
}

impl<M: Message> Network<M> {
    /// Uses these certificates, and each later version of them.
    pub fn follow_certificates(&mut self, now: Instant, files: Watched<ReplicaTls>) {
        let in_use = files.get();
        self.tls = Some(ReplicaTls::clone(&in_use));
        self.renewal = Some(Renewal { files, in_use, check_at: now, due: VecDeque::new() });
    }

    pub(super) fn poll_renewal(&mut self, now: Instant) {
        let Some(renewal) = &mut self.renewal else { return };
        if now >= renewal.check_at {
            renewal.check_at = now + CHECK_INTERVAL;
            if renewal.files.refresh(&mut renewal.in_use) {
                let tls = ReplicaTls::clone(&renewal.in_use);
                self.renew(now, tls);
            }
        }
        let take_due = |it: &mut Renewal| it.due.pop_front_if(|(at, _)| *at <= now);
        while let Some((_, id)) = self.renewal.as_mut().and_then(take_due) {
            self.retire(now, id);
        }
    }

    fn renew(&mut self, now: Instant, tls: ReplicaTls) {
        let roots = self.tls.insert(tls).roots.clone();
        let mut dialled = Vec::new();
        for id in Vec::from_iter(self.connections.keys().copied()) {
            let Some(connection) = self.connections.get(&id) else { continue };
            let is_ours = |peer| self.routes.get(&peer).is_some_and(|it| it.dialled == Some(id));
            match connection.party {
                Party::Peer(peer) if is_ours(peer) => dialled.push(id),
                // It shows the old certificate, and may yet accept one that we now refuse.
                Party::Dialled(_) | Party::Checking(_) => self.close(now, id, Hangup::Superseded),
                _ if connection.socket.is_revoked(&roots) => {
                    let error = rustls::Error::from(rustls::CertificateError::Revoked);
                    self.close(now, id, error.into());
                }
                _ => {}
            }
        }
        let gap = REDIALS_SPREAD / dialled.len().max(1) as u32;
        let due = (0..).map(|number| now + gap * number).zip(dialled).collect();
        self.renewal.as_mut().expect("it has seen the change").due = due;
    }

    fn retire(&mut self, now: Instant, id: Id) {
        let Some(Party::Peer(peer)) = self.connections.get(&id).map(|it| it.party) else { return };
        let route = self.routes.entry(peer).or_default();
        route.dialled = None;
        route.dial_after = None;
        if let Some(earlier) = route.retired.replace(id) {
            self.close(now, earlier, Hangup::Superseded);
        }
        self.connection(id).deadline = Some(now + RETIREMENT);
        self.refile(id);
        self.dial_back(now, peer, id);
    }
}
