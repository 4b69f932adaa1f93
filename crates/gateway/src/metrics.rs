//! Prometheus metrics: the gateway's own, and those that it relays for its machine's replicas.

mod replicas;

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use prometheus_client::{
    encoding::prometheus_text,
    metrics::{
        counter::Counter,
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::Histogram,
    },
    registry::Registry,
};
use tollgate_ledger::Tier;
use tollgate_wire::{Cluster, LATENCY_BOUNDS_US, tls::Kind};

use crate::{api::Code, survey::Survey};

type Label<T> = [(&'static str, T); 1];

/// What the gateway counts itself.
pub struct Meters {
    latency: Family<Label<&'static str>, Histogram>,
    problems: Family<Label<String>, Counter>,
}

fn bounds_s() -> impl Iterator<Item = f64> {
    LATENCY_BOUNDS_US.into_iter().map(|bound_us| bound_us as f64 / 1e6)
}

impl Meters {
    pub fn new() -> Self {
        let latency = Family::<_, Histogram>::new_with_constructor(|| Histogram::new(bounds_s()));
        Self { latency, problems: Family::default() }
    }

    pub fn time_transfer(&self, asked: Tier, took: Duration) {
        self.latency.get_or_create(&[("tier", asked.name())]).observe(took.as_secs_f64());
    }

    pub fn count_problem(&self, code: Code) {
        self.problems.get_or_create(&[("code", code.to_string())]).inc();
    }

    /// One scrape.
    pub fn render(
        &self,
        cluster: Arc<Cluster>,
        survey: Arc<Survey>,
        feeds: usize,
        expiries: impl Iterator<Item = (Kind, SystemTime)>,
    ) -> String {
        let mut registry = Registry::with_prefix("tollgate");
        registry.register(
            "gateway_latency_seconds",
            "From a single transfer's arrival to its answer, by the tier asked for",
            self.latency.clone(),
        );
        registry.register("gateway_problems", "Errors answered, by code", self.problems.clone());
        registry.register(
            "gateway_feeds",
            "Shards' feeds being followed for event streams",
            ConstGauge::new(feeds),
        );
        let expiry = Family::<Label<&str>, Gauge>::default();
        for (kind, at) in expiries {
            expiry.get_or_create(&[("kind", kind.name())]).set(crate::to_unix_ms(at) as i64 / 1000);
        }
        registry.register(
            "certificate_expiry_timestamp_seconds",
            "When each certificate that this machine uses expires, in Unix time",
            expiry,
        );
        registry.register_collector(Box::new(replicas::Relay { cluster, survey }));
        let mut text = String::new();
        prometheus_text::encode(&mut text, &registry).expect("a string takes any write");
        text
    }
}
