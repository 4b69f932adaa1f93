//! Tollgate seen from outside: the load generator, the history checker and the drills.

pub mod history;
