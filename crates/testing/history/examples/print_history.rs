//! Prints the failures and the sampled viewers' requests of a saved run.

use std::io::Write;

use livetier_history::History;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = std::env::args_os()
        .nth(1)
        .ok_or("usage: print_history DIRECTORY")?;
    let history = History::read_directory(directory.as_ref())?;
    let mut output = std::io::stdout().lock();
    for (key, failures) in history.failures.iter().chain(&history.unjudged_failures) {
        writeln!(
            output,
            "{} x {:?} {:?}, such as {}",
            failures.count, key.class, key.kind, failures.example
        )?;
    }
    for request in history.samples.values().flatten() {
        writeln!(output, "{request}")?;
    }
    Ok(())
}
