use scatterback_runtime::allocator::Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn main() -> std::process::ExitCode {
    scatterback::cli::main()
}
