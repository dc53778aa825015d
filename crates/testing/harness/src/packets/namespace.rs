//! Keeps every device, rule and sysctl of a scenario out of the machine's own network.

use std::{
    env, fs,
    io::Write,
    os::unix::process::CommandExt,
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};
use nix::{libc, unistd::Uid};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

use crate::scenario::PacketSpec;

/// Names the network namespace that the program has left.
const PARENT_VARIABLE: &str = "LIVETIER_PARENT_NETWORK";
const NAMESPACE_PATH: &str = "/proc/self/ns/net";

/// Starts the program again, with its arguments, in a new network namespace. Returns if it
/// already runs there.
pub fn enter_private_network(spec: &PacketSpec) -> Result<()> {
    if is_private() {
        return Ok(());
    }
    // nftables changes no packet in a user namespace.
    ensure!(Uid::effective().is_root(), "topology.packets needs root");
    if spec.old_kernel {
        refuse_min_retransmission_timeout().context("cannot apply topology.packets.old_kernel")?;
    }
    let error = Command::new("unshare")
        .arg("--net")
        .arg(env::current_exe()?)
        .args(env::args_os().skip(1))
        .env(PARENT_VARIABLE, fs::read_link(NAMESPACE_PATH)?)
        .exec();
    Err(error).context("cannot start unshare, which topology.packets needs")
}

/// Makes `setsockopt` fail for `TCP_RTO_MIN_US`, in this thread and in every program that it starts.
fn refuse_min_retransmission_timeout() -> Result<()> {
    const TCP_RTO_MIN_US: u64 = 45;
    let require_argument = |index, value| {
        SeccompCondition::new(index, SeccompCmpArgLen::Dword, SeccompCmpOp::Eq, value)
    };
    let rule = SeccompRule::new(vec![
        require_argument(1, libc::IPPROTO_TCP as u64)?,
        require_argument(2, TCP_RTO_MIN_US)?,
    ])?;
    let filter = SeccompFilter::new(
        [(libc::SYS_setsockopt, vec![rule])].into(),
        SeccompAction::Allow,
        SeccompAction::Errno(libc::ENOPROTOOPT as u32),
        env::consts::ARCH.try_into()?,
    )?;
    Ok(seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?)
}

pub(super) fn is_private() -> bool {
    let namespaces = env::var_os(PARENT_VARIABLE).zip(fs::read_link(NAMESPACE_PATH).ok());
    namespaces.is_some_and(|(parent, own)| own != parent)
}

/// Runs `program` with `input`, and returns its standard output.
pub(super) fn run_program(program: &str, arguments: &[&str], input: &str) -> Result<String> {
    let mut input_file = tempfile::NamedTempFile::new()?;
    input_file.write_all(input.as_bytes())?;
    let output = Command::new(program)
        .args(arguments)
        .stdin(Stdio::from(input_file.reopen()?))
        .output()
        .with_context(|| format!("cannot start {program}, which topology.packets needs"))?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{program}: {}", message.trim());
    Ok(String::from_utf8(output.stdout)?)
}
