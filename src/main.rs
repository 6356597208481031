//! The `phantom` command, with the standard algorithms.

fn main() -> std::process::ExitCode {
    phantom::main_of_release()
}
