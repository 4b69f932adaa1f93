//! Prometheus metrics: the gateway's own, and those that it relays for its machine's replicas.

mod replicas;

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, SystemTime},
};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, prometheus_text},
    metrics::{
        MetricType, counter::Counter, family::Family, gauge::ConstGauge, histogram::Histogram,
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
    /// Its members, so that a transfer need not take the lock of the family.
    by_tier: [OnceLock<Histogram>; Tier::ALL.len()],
    problems: Family<Label<String>, Counter>,
}

/// When each certificate expires. Without TLS the metric is described, and has no sample.
#[derive(Debug)]
struct Expiries(Vec<(Kind, SystemTime)>);

impl Collector for Expiries {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let name = "certificate_expiry_timestamp_seconds";
        let help = "When each certificate that this machine uses expires, in Unix time.";
        let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        self.0.iter().try_for_each(|&(kind, at)| {
            let at_s = crate::time::to_unix_ms(at) as i64 / 1000;
            family.encode_family(&[("kind", kind.name())])?.encode_gauge(&at_s)
        })
    }
}

fn bounds_s() -> impl Iterator<Item = f64> {
    LATENCY_BOUNDS_US.into_iter().map(|bound_us| bound_us as f64 / 1e6)
}

impl Meters {
    pub fn new() -> Self {
        let latency = Family::<_, Histogram>::new_with_constructor(|| Histogram::new(bounds_s()));
        Self { latency, by_tier: Default::default(), problems: Family::default() }
    }

    pub fn time_transfer(&self, asked: Tier, took: Duration) {
        let member = || self.latency.get_or_create(&[("tier", asked.name())]).clone();
        self.by_tier[asked as usize].get_or_init(member).observe(took.as_secs_f64());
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
        registry.register_collector(Box::new(Expiries(expiries.collect())));
        registry.register_collector(Box::new(replicas::Relay { cluster, survey }));
        let mut text = String::new();
        prometheus_text::encode(&mut text, &registry).expect("a string takes any write");
        text
    }
}
