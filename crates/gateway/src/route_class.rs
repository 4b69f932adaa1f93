//! Which paths need a token.

/// What it says of a caller that a request for some path succeeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RouteClass {
    /// Nothing, since the path needs no token.
    Public,
    /// The caller has a genuine token.
    Protected,
    /// So it has, and its connection now carries an event stream.
    Stream,
}

impl RouteClass {
    pub fn of(path: &str) -> Self {
        match path {
            "/v1/cluster" => Self::Public,
            "/v1/events" => Self::Stream,
            "/metrics" => Self::Protected,
            _ if path.starts_with("/v1/") => Self::Protected,
            _ => Self::Public,
        }
    }
}
