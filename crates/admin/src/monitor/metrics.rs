//! The metrics of one scrape, in the model of the `prometheus` crate, which also encodes them.
//!
//! The library's own counters are atomics behind a shared registry. The serving thread counts in
//! plain integers instead, and those are copied here when someone asks.

use prometheus::proto::{self, LabelPair, Metric, MetricFamily, MetricType};
use scatterback_protocol::Build;
use scatterback_protocol::latency::{BOUNDS_US, Histogram};
use std::time::Duration;

#[derive(Default)]
pub struct Metrics(Vec<MetricFamily>);

pub trait Figure {
    fn as_f64(&self) -> f64;
}

impl Metrics {
    pub fn gauge(&mut self, name: &str, value: impl Figure, help: &str) {
        self.add(name, MetricType::GAUGE, vec![gauge(value)], help);
    }

    /// Each item is a value of the label, and its figure.
    pub fn gauges(
        &mut self,
        (name, label_name): (&str, &str),
        items: impl Iterator<Item = (String, u64)>,
        help: &str,
    ) {
        let labelled = |(label_value, figure)| {
            let mut metric = gauge(figure);
            metric.set_label(label(label_name, label_value));
            metric
        };
        self.add(name, MetricType::GAUGE, items.map(labelled).collect(), help);
    }

    pub fn counter(&mut self, name: &str, value: impl Figure, help: &str) {
        let (mut metric, mut counter) = (Metric::default(), proto::Counter::default());
        counter.set_value(value.as_f64());
        metric.set_counter(counter);
        let name = format!("{name}_total");
        self.add(&name, MetricType::COUNTER, vec![metric], help);
    }

    /// Each item is a value of the label, its histogram, and the sum of its times.
    pub fn histograms(
        &mut self,
        (name, label_name): (&str, &str),
        items: impl Iterator<Item = (String, Histogram, Duration)>,
        help: &str,
    ) {
        let metric = |(label_value, counts, total): (String, Histogram, Duration)| {
            let mut so_far = 0;
            let bucket = |(bound_us, count): (u64, u64)| {
                let mut bucket = proto::Bucket::default();
                so_far += count;
                bucket.set_cumulative_count(so_far);
                bucket.set_upper_bound(bound_us as f64 / 1e6);
                bucket
            };
            let mut histogram = proto::Histogram::default();
            histogram.set_bucket(BOUNDS_US.into_iter().zip(counts.0).map(bucket).collect());
            histogram.set_sample_count(counts.count());
            histogram.set_sample_sum(total.as_secs_f64());
            let mut metric = Metric::from_label(label(label_name, label_value));
            metric.set_histogram(histogram);
            metric
        };
        let metrics = items.map(metric).collect();
        self.add(name, MetricType::HISTOGRAM, metrics, help);
    }

    pub(super) fn build_info(&mut self) {
        let mut metric = gauge(true);
        let build = Build::own();
        let labels = [
            label("commit", build.commit()),
            label("version", build.version()),
        ];
        metric.set_label(labels.concat());
        self.add(
            "build_info",
            MetricType::GAUGE,
            vec![metric],
            "The program's version and commit",
        );
    }

    pub(super) fn encode(&self) -> String {
        let text = prometheus::TextEncoder::new().encode_to_string(&self.0);
        text.expect("every family has a name and a metric")
    }

    fn add(&mut self, name: &str, kind: MetricType, metrics: Vec<Metric>, help: &str) {
        if !metrics.is_empty() {
            let mut family = MetricFamily::default();
            family.set_name(format!("scatterback_{name}"));
            family.set_help(format!("{help}."));
            family.set_field_type(kind);
            family.set_metric(metrics);
            self.0.push(family);
        }
    }
}

fn gauge(value: impl Figure) -> Metric {
    let mut gauge = proto::Gauge::default();
    gauge.set_value(value.as_f64());
    Metric::from_gauge(gauge)
}

fn label(name: &str, value: String) -> Vec<LabelPair> {
    let mut pair = LabelPair::default();
    pair.set_name(name.into());
    pair.set_value(value);
    vec![pair]
}

impl Figure for f64 {
    fn as_f64(&self) -> f64 {
        *self
    }
}

impl Figure for u64 {
    fn as_f64(&self) -> f64 {
        *self as f64
    }
}

impl Figure for usize {
    fn as_f64(&self) -> f64 {
        *self as f64
    }
}

impl Figure for bool {
    fn as_f64(&self) -> f64 {
        f64::from(*self)
    }
}

impl Figure for Duration {
    fn as_f64(&self) -> f64 {
        self.as_secs_f64()
    }
}
