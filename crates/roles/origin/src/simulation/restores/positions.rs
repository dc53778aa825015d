//! Position files under other paths and wrong clocks, and the marker of a restore.

use std::{
    fs::{self, File},
    os::unix::fs::symlink,
    time::SystemTime,
};

use anyhow::{Result, ensure};
use livetier_node::CONFIG_FILE_NAME;

use super::{ALL, RestoreKind, Run, run_scenario};

impl Run {
    /// Kills the origins, and has them use the configuration through a symbolic link from now on.
    async fn change_config_path(&mut self, indices: &[usize], link_name: &str) -> Result<()> {
        let link = self.cluster.directory.join(link_name);
        symlink(&self.cluster.directory, &link)?;
        for &index in indices {
            self.cluster.kill_origin(index).await;
            self.cluster.machines[index].load_config(&link)?;
        }
        Ok(())
    }

    /// Restores the latest backups without a reboot, and publishes new parts.
    async fn restore_with_loss(&mut self) -> Result<()> {
        let backup_index = self.backups.len() - 1;
        (self.restore_disks(&ALL, backup_index, RestoreKind::CopyWithoutReboot)).await;
        self.acknowledged.clear();
        self.resume_cluster(0).await?;
        self.publish_and_check().await
    }

    async fn restore_with_marker(&mut self, indices: &[usize]) -> Result<()> {
        (self.restore_disks(indices, 0, RestoreKind::CopyWithoutReboot)).await;
        let get_path =
            |&index: &usize| (self.cluster.machines[index].get_data_directory()).join("restored");
        let paths = Vec::from_iter(indices.iter().map(get_path));
        paths.iter().try_for_each(|path| fs::write(path, ""))?;
        self.resume_cluster(0).await?;
        ensure!(!paths.iter().any(|path| path.exists()));
        Ok(())
    }
}

#[test]
fn restart_under_another_spelling_of_the_path_needs_only_one_peer() {
    let scenario = async |run: &mut Run| {
        run.cut_power(&[2]).await;
        run.change_config_path(&[0], "link").await?;
        run.start_origins(&[0]).await?;
        run.publish_parts(&[0, 1]).await
    };
    run_scenario(1, scenario).unwrap();
}

#[test]
fn restart_after_a_jump_of_the_clock_needs_only_one_peer() {
    let scenario = async |run: &mut Run| {
        run.cut_power(&[2]).await;
        run.cluster.kill_origin(0).await;
        for entry in fs::read_dir(&run.cluster.machines[0].runtime_directory)? {
            File::open(entry?.path())?.set_modified(SystemTime::UNIX_EPOCH)?;
        }
        run.start_origins(&[0]).await?;
        run.publish_parts(&[0, 1]).await
    };
    run_scenario(1, scenario).unwrap();
}

#[test]
fn position_that_was_left_behind_hides_no_restore() {
    let scenario = async |run: &mut Run| {
        let previous_epoch = run.read_epoch().await?;
        // The origins run for a while with other runtime directories, as in containers.
        for extension in ["other", ""] {
            for index in ALL {
                run.cluster.kill_origin(index).await;
                (run.cluster.machines[index].runtime_directory).set_extension(extension);
            }
            if !extension.is_empty() {
                run.resume_cluster(0).await?;
                run.publish_and_check().await?;
            }
        }
        run.restore_with_loss().await?;
        ensure!(run.read_epoch().await? != previous_epoch);
        Ok(())
    };
    run_scenario(1, scenario).unwrap();
}

#[test]
fn restore_under_an_earlier_spelling_of_the_path_is_detected() {
    let scenario = async |run: &mut Run| {
        run.change_config_path(&ALL, "link").await?;
        run.resume_cluster(0).await?;
        run.publish_and_check().await?;
        let previous_epoch = run.read_epoch().await?;
        for index in ALL {
            run.cluster.kill_origin(index).await;
            run.cluster.machines[index].load_config(&run.cluster.directory)?;
        }
        run.restore_with_loss().await?;
        ensure!(run.read_epoch().await? != previous_epoch);
        Ok(())
    };
    run_scenario(1, scenario).unwrap();
}

#[test]
fn marker_before_the_start_renews_the_epoch_only_on_two_disks() {
    for (indices, expected_count) in [(&ALL[..1], 1), (&ALL[..2], 2), (&ALL[..], 2)] {
        let scenario = async |run: &mut Run| {
            run.restore_with_marker(indices).await?;
            let origin = run.get_origin(0);
            let state = origin.log.read_state();
            let streams = state.sequencer.timeline().streams();
            let epoch_count = (streams.filter(|stream| *stream.name == *super::STREAM)).count();
            ensure!(epoch_count == expected_count, "{epoch_count} epochs");
            Ok(())
        };
        run_scenario(1, scenario).unwrap();
    }
}

#[test]
fn restart_with_a_renamed_data_directory_needs_only_one_peer() {
    let scenario = async |run: &mut Run| {
        run.cut_power(&[2]).await;
        run.cluster.kill_origin(0).await;
        // The simulated disk keeps the old path, and reaches the files through a link.
        let path = run.cluster.machines[0].get_data_directory();
        fs::rename(&path, path.with_extension("renamed"))?;
        symlink(path.with_extension("renamed"), &path)?;
        let config_path = run.cluster.directory.join(CONFIG_FILE_NAME);
        let config = fs::read_to_string(&config_path)?;
        fs::write(
            config_path,
            config.replace("data/origin-1", "data/origin-1.renamed"),
        )?;
        run.cluster.machines[0].load_config(&run.cluster.directory)?;
        run.start_origins(&[0]).await?;
        run.publish_parts(&[0, 1]).await
    };
    run_scenario(1, scenario).unwrap();
}
