//! `scatterback bench`: measurements and fault tests on real processes. All of them check every
//! answer.

mod chaos;
mod churn;
mod compare;
mod harness;
mod limits;
mod operations;
mod recovery;
mod traffic;
mod witness;
mod workload;

#[derive(clap::Subcommand)]
pub enum Bench {
    Recovery(recovery::Recovery),
    Traffic(traffic::Traffic),
    Limits(limits::Limits),
    Churn(churn::Churn),
    Chaos(chaos::Chaos),
    Operations(operations::Operations),
    Witness(witness::Witness),
    Compare(compare::Compare),
}

impl Bench {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Bench::Recovery(bench) => bench.run(),
            Bench::Traffic(bench) => bench.run(),
            Bench::Limits(bench) => bench.run(),
            Bench::Churn(bench) => bench.run(),
            Bench::Chaos(bench) => bench.run(),
            Bench::Operations(bench) => bench.run(),
            Bench::Witness(bench) => bench.run(),
            Bench::Compare(bench) => bench.run(),
        }
    }
}
