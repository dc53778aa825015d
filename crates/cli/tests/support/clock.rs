//! Makes the wall clock of nodes jump, without a change of the machine's clock.

use std::{fs, os::unix::fs::symlink, path::PathBuf, process::Command};

use livetier_cluster::testing::TestCluster;

const SOURCE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/support/clock_offset.c");

pub struct ClockControl {
    link_path: PathBuf,
}

impl ClockControl {
    /// Takes effect at the next start of the nodes `names`.
    pub fn attach_to_nodes(cluster: &mut TestCluster, names: &[&str]) -> Self {
        let [link_path, library_path] =
            ["clock-offset", "clock-offset.so"].map(|name| cluster.directory().join(name));
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", SOURCE_PATH, "-ldl", "-o"]);
        assert!(compiler.arg(&library_path).status().unwrap().success());
        for name in names {
            cluster.spec_mut(name).unwrap().environment = vec![
                ("LD_PRELOAD".into(), library_path.clone().into()),
                ("LIVETIER_CLOCK_OFFSET".into(), link_path.clone().into()),
            ];
        }
        Self { link_path }
    }

    pub fn set_offset(&self, offset_s: i64) {
        let temporary_path = self.link_path.with_extension("new");
        symlink(offset_s.to_string(), &temporary_path).unwrap();
        fs::rename(temporary_path, &self.link_path).unwrap();
    }
}
