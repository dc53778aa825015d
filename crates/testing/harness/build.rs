//! Compiles the library that injects disk faults, which the harness embeds.

use std::{env, path::PathBuf};

const SOURCE: &str = "shim/disk_faults.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let mut command = cc::Build::new()
        .opt_level(2)
        .debug(false)
        .get_compiler()
        .to_command();
    command.args(["-shared", "-U_FORTIFY_SOURCE", SOURCE, "-ldl", "-o"]);
    let status = command
        .arg(output_directory.join("disk_faults.so"))
        .status();
    assert!(
        status.is_ok_and(|status| status.success()),
        "cannot compile {SOURCE}"
    );
}
