//! Tollgate seen from outside: the load generator, the history checker and the drills.

pub mod check;
pub mod history;
