//! Child processes that never outlive their parent.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{self, Write},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    sync::{LazyLock, mpsc},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::{
    process::{self, Pid, Signal},
    thread::{CpuSet, sched_setaffinity},
};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOG_TAIL_LINE_COUNT: usize = 20;

/// How to start a process.
#[derive(Clone, Debug, Default)]
pub struct ProcessSpec {
    pub program: PathBuf,
    pub arguments: Vec<OsString>,
    /// Variables added to the inherited environment.
    pub environment: Vec<(OsString, OsString)>,
    /// The CPUs on which the process may run. Empty inherits the parent's.
    pub cpus: Vec<usize>,
    /// Standard output and standard error are appended to this file.
    pub log_path: PathBuf,
}

/// A running or exited child. Dropping it kills and reaps the child, and so does the parent's death.
#[derive(Debug)]
pub struct Process(Mutex<Child>);

impl ProcessSpec {
    /// Starts the process in its own process group, so that a terminal's SIGINT reaches only the parent.
    pub fn spawn(&self) -> Result<Process> {
        self.spawn_command(Command::new(&self.program), Stdio::null())
    }

    /// Like [`Self::spawn`], but standard input is a pipe that stays open.
    pub fn spawn_with_open_input(&self) -> Result<Process> {
        self.spawn_command(Command::new(&self.program), Stdio::piped())
    }

    /// Like [`Self::spawn`], but the program starts only at [`Process::release`]. A fork stalls a large
    /// parent for milliseconds, so many programs cannot otherwise start together.
    pub fn spawn_suspended(&self) -> Result<Process> {
        let mut command = Command::new("/bin/sh");
        command
            .args(["-c", r#"read -r _ && exec "$0" "$@""#])
            .arg(&self.program);
        self.spawn_command(command, Stdio::piped())
    }

    fn spawn_command(&self, mut command: Command, stdin: Stdio) -> Result<Process> {
        let log = self
            .open_log()
            .with_context(|| format!("cannot open {}", self.log_path.display()))?;
        command
            .args(&self.arguments)
            .envs(self.environment.iter().cloned())
            .stdin(stdin)
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0);
        configure_child(&mut command, &self.cpus)?;
        let child = spawn_from_permanent_thread(command)
            .with_context(|| format!("cannot start {}", self.program.display()))?;
        Ok(Process(Mutex::new(child)))
    }

    /// Returns the last lines of the log, or nothing if it cannot be read.
    pub fn read_log_tail(&self) -> String {
        let bytes = fs::read(&self.log_path).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    /// The program followed by its arguments.
    pub fn command_line(&self) -> Vec<String> {
        let words = [self.program.as_os_str()]
            .into_iter()
            .chain(self.arguments.iter().map(OsString::as_os_str));
        words
            .map(|word| word.to_string_lossy().into_owned())
            .collect()
    }

    fn open_log(&self) -> io::Result<File> {
        if let Some(directory) = self.log_path.parent() {
            fs::create_dir_all(directory)?;
        }
        File::options()
            .create(true)
            .append(true)
            .open(&self.log_path)
    }
}

impl Process {
    /// The process identifier.
    pub fn pid(&self) -> u32 {
        self.0.lock().id()
    }

    /// Starts the program of a process from [`ProcessSpec::spawn_suspended`]. Otherwise does nothing.
    pub fn release(&self) -> Result<()> {
        let stdin = self.0.lock().stdin.take();
        Ok(stdin.map_or(Ok(()), |mut stdin| stdin.write_all(b"\n"))?)
    }

    /// Sends `signal`, unless the process has exited.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let mut child = self.0.lock();
        if child.try_wait()?.is_none() {
            process::kill_process(Pid::from_child(&child), signal)?;
        }
        Ok(())
    }

    /// Reaps the process and returns its status, if it has exited.
    pub fn try_wait(&self) -> Result<Option<ExitStatus>> {
        Ok(self.0.lock().try_wait()?)
    }

    /// Waits until the process exits.
    pub async fn wait(&self) -> Result<ExitStatus> {
        loop {
            if let Some(status) = self.try_wait()? {
                return Ok(status);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Sends SIGTERM, then SIGKILL if the process still runs after `timeout`.
    pub async fn terminate(&self, timeout: Duration) -> Result<ExitStatus> {
        self.send_signal(Signal::TERM)?;
        self.send_signal(Signal::CONT)?;
        if tokio::time::timeout(timeout, self.wait()).await.is_err() {
            self.send_signal(Signal::KILL)?;
        }
        self.wait().await
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let child = self.0.get_mut();
        let _ = child.kill().and_then(|()| child.wait());
    }
}

/// Has the child of `command` run on `cpus`, if there are any, and die with the thread that spawns it.
#[allow(unsafe_code)]
pub fn configure_child(command: &mut Command, cpus: &[usize]) -> Result<()> {
    let mut cpu_set = CpuSet::new();
    for &cpu in cpus {
        ensure!(
            cpu < CpuSet::MAX_CPU,
            "CPU index {cpu} is not below {}",
            CpuSet::MAX_CPU
        );
        cpu_set.set(cpu);
    }
    let parent = process::getpid();
    let prepare_child = move || {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if process::getppid() != Some(parent) {
            return Err(rustix::io::Errno::SRCH.into());
        }
        if cpu_set.count() > 0 {
            sched_setaffinity(None, &cpu_set)?;
        }
        Ok(())
    };
    // SAFETY: the closure only makes system calls. It neither allocates nor takes a lock.
    unsafe { command.pre_exec(prepare_child) };
    Ok(())
}

/// Linux sends the parent-death signal when the spawning thread exits, so that thread must live as
/// long as the process.
fn spawn_from_permanent_thread(command: Command) -> Result<Child> {
    type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);
    static REQUESTS: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::channel::<SpawnRequest>();
        std::thread::spawn(move || {
            for (mut command, reply) in requests {
                let _ = reply.send(command.spawn());
            }
        });
        sender
    });
    let (sender, reply) = mpsc::channel();
    REQUESTS.send((command, sender))?;
    Ok(reply.recv()??)
}
