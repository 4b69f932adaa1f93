//! The request to stop, and a signal that is none.

use std::{io, sync::Arc};

use tokio::signal::unix::{SignalKind, signal};

/// Catches SIGINT and SIGTERM from now on, and gives a future that ends with the next of either.
pub fn stop() -> io::Result<impl Future<Output = ()> + Send + 'static> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Lets SIGHUP pass from now on. It comes when a terminal closes, or when a shell ends and leaves a
/// paused process behind, and neither is a reason to take a part of the ledger down undrained.
pub fn outlive_hangups() -> io::Result<()> {
    signal_hook::flag::register(signal_hook::consts::SIGHUP, Arc::default()).map(drop)
}
