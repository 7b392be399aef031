//! Prometheus's text format.

#[derive(Default)]
pub struct Page {
    pub text: String,
}

pub trait Figure {
    fn as_f64(&self) -> f64;
}

impl Page {
    pub fn gauge(&mut self, name: &str, value: impl Figure, help: &str) {
        self.add(name, "gauge", "", value.as_f64(), help);
    }

    pub fn counter(&mut self, name: &str, value: impl Figure, help: &str) {
        self.add(
            &format!("{name}_total"),
            "counter",
            "",
            value.as_f64(),
            help,
        );
    }

    pub fn build_info(&mut self) {
        let labels = concat!("{version=\"", env!("CARGO_PKG_VERSION"), "\"}");
        self.add("build_info", "gauge", labels, 1.0, "The program's version");
    }

    fn add(&mut self, name: &str, kind: &str, labels: &str, value: f64, help: &str) {
        let name = format!("scatterback_{name}");
        self.text +=
            &format!("# HELP {name} {help}.\n# TYPE {name} {kind}\n{name}{labels} {value}\n");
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

impl Figure for std::time::Duration {
    fn as_f64(&self) -> f64 {
        self.as_secs_f64()
    }
}
