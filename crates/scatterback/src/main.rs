fn main() -> std::process::ExitCode {
    scatterback::cli::main()
}
