//! Restores of one to three disks, power cuts, forced recoveries and wrong clocks.
//!
//! No media path may ever name two bodies. An event that loses nothing must also keep the epoch, and
//! so every playlist URL, and each acknowledged part under the path that its `Location` stated.

mod confirmations;
mod positions;
mod reclamation;
mod tails;

use std::{
    collections::BTreeMap, future::poll_fn, ops::Range, pin::pin, sync::Arc, task::Poll,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use axum::{Router, body::Body};
use bytes::Bytes;
use http::{
    Request,
    header::{AUTHORIZATION, LOCATION},
};
use livetier_consensus::{PeerConflict, Phase, ReplicaId};
use livetier_manifest::{MediaName, format_part_path};
use livetier_sequencer::Command;
use livetier_timeline::{Checksum, Epoch, Stream, TrackId};
use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use rayon::prelude::*;
use tokio::time::sleep;
use tower::{ServiceExt, util::Oneshot};

use super::{
    cluster::{Cluster, Machine, NAMES},
    disk::Image,
    read_seeds,
    schedule::run_in_virtual_time,
};
use crate::{FORCE_RECOVERY_PATH, Origin, RUNNING_ORIGINS_HEADER, log::Operation};
use tails::{DISK_FAULTS, list_rival_faults};

const STREAM: &str = "first";
const PARTS_PER_SEGMENT: u32 = 3;
const EVENT_COUNT: usize = 10;
const DEFAULT_SEEDS: Range<u64> = 0..24;
/// Longer than an election, and than the permission to force a recovery.
const SETTLING_TIME: Duration = Duration::from_secs(3);
const ALL: [usize; 3] = [0, 1, 2];

#[derive(Clone, Copy, Debug)]
enum Event {
    CutPower,
    /// One origin is down, another reboots, and the operator forces a recovery.
    RecoverWithoutLoss,
    /// The backup may be of an abandoned history.
    RestoreOneDisk,
    RestoreSeveralDisks,
    /// The survivor lags, a peer is emptied, and the third returns after the recovery.
    RecoverWithLoss,
    /// See [`Run::lose_rival_part`].
    LoseRivalPart,
    /// See [`Run::lose_acknowledging_disk`].
    LoseAcknowledgingDisk,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum RestoreKind {
    /// Looks exactly like a power cut.
    VolumeSnapshot,
    CopyAfterReboot,
    /// The position in memory shows that the disk is old.
    CopyWithoutReboot,
}

struct Run {
    cluster: Cluster,
    random: StdRng,
    /// The checksums of the parts of each media path that an origin has ever stated or committed.
    bodies: BTreeMap<String, Vec<Checksum>>,
    /// The parts that were acknowledged since the latest loss, by path.
    acknowledged: BTreeMap<String, Bytes>,
    backups: Vec<[Image; 3]>,
}

impl Run {
    fn new(cluster: Cluster, seed: u64) -> Self {
        cluster.publishers.killed.cancel();
        Self {
            cluster,
            random: StdRng::seed_from_u64(seed),
            bodies: BTreeMap::new(),
            acknowledged: BTreeMap::new(),
            backups: Vec::new(),
        }
    }

    fn get_origin(&self, index: usize) -> Arc<Origin> {
        self.cluster.machines[index].origin.clone().unwrap()
    }

    async fn read_stream(&self, index: usize) -> Result<Stream> {
        let log = &self.get_origin(index).log;
        (log.run_with_quorum_timeout(log.wait_until_current()).await).context("no quorum")?;
        let state = log.read_state();
        let stream = state.sequencer.timeline().find_stream(STREAM);
        stream.cloned().context("the stream is lost")
    }

    async fn read_epoch(&self) -> Result<Epoch> {
        Ok(self.read_stream(0).await?.epoch)
    }

    /// Uploads new bytes from the position that the origins state, as a restarted encoder does.
    async fn publish_parts(&mut self, indices: &[usize]) -> Result<()> {
        for _ in 0..self.random.random_range(1..=5) {
            let index = *indices.choose(&mut self.random).unwrap();
            self.publish_part(index).await?;
        }
        self.record_timelines()
    }

    async fn publish_part(&mut self, index: usize) -> Result<()> {
        let (upload, bytes) = self.create_upload(index).await?;
        let response = upload.await?;
        ensure!(response.status().is_success(), "{response:?}");
        let path = response.headers()[LOCATION].to_str()?;
        self.record_body(path.into(), vec![Checksum::compute(&bytes)])?;
        self.acknowledged.insert(path.into(), bytes);
        Ok(())
    }

    /// Returns the upload of the next part to the origin `index`, and its new bytes.
    async fn create_upload(
        &mut self,
        index: usize,
    ) -> Result<(Oneshot<Router, Request<Body>>, Bytes)> {
        let track = &self.read_stream(index).await?.tracks[0];
        let position = track.next_position().unwrap_or_default();
        let is_last = position.part + 1 == PARTS_PER_SEGMENT;
        let uri = format!(
            "/v1/streams/{STREAM}/tracks/v0/parts/{position}?duration_us=300000&last={is_last}"
        );
        let bytes = Bytes::from(self.random.random::<u64>().to_string());
        let token = format!("Bearer {}", self.cluster.ingest_token);
        let request = Request::put(uri).header(AUTHORIZATION, token);
        let server = self.cluster.network.find_server(index).context("down")?;
        let request = request.body(Body::from(bytes.clone()))?;
        Ok((server.ingest.oneshot(request), bytes))
    }

    fn record_body(&mut self, path: String, checksums: Vec<Checksum>) -> Result<()> {
        let expected = self.bodies.entry(path.clone()).or_insert(checksums.clone());
        ensure!(*expected == checksums, "{path} has a second body");
        Ok(())
    }

    /// Records each part and each complete segment that an origin would offer to the caches.
    fn record_timelines(&mut self) -> Result<()> {
        for origin in ALL.map(|index| self.get_origin(index)) {
            let state = origin.log.read_state();
            for stream in state.sequencer.timeline().streams() {
                for (key, part) in stream.iter_parts() {
                    let path = format_part_path(stream, key.track, key.index);
                    self.record_body(path, vec![part.checksum])?;
                }
                let track = &stream.tracks[0];
                for segment in track.segments().iter().filter(|segment| segment.closed) {
                    let name = MediaName::for_segment(track.incarnations(), segment.header.msn);
                    let checksums = segment.parts.iter().map(|part| part.checksum).collect();
                    self.record_body(format!("{}/{name}", stream.epoch), checksums)?;
                }
            }
        }
        Ok(())
    }

    fn check_acknowledged_parts(&self) -> Result<()> {
        for origin in ALL.map(|index| self.get_origin(index)) {
            let state = origin.log.read_state();
            let stream = state.sequencer.timeline().find_stream(STREAM).unwrap();
            let read_part = |checksum| origin.parts.store.find_copy(checksum)?.read_bytes().ok();
            let parts = BTreeMap::from_iter(stream.iter_parts().map(|(key, part)| {
                let path = format_part_path(stream, key.track, key.index);
                (path, read_part(part.checksum))
            }));
            for (path, bytes) in &self.acknowledged {
                let stored = parts.get(path).and_then(Option::as_ref);
                ensure!(stored == Some(bytes), "{path} is lost");
            }
        }
        Ok(())
    }

    fn take_backup(&mut self) {
        let create_image =
            |machine: &Machine| machine.disk.lock().create_crash_image(&mut self.random);
        let images = self.cluster.machines.each_ref().map(create_image);
        self.backups.push(images);
    }

    /// Stops the machines at one instant. Each boots with another error of its clock.
    async fn cut_power(&mut self, indices: &[usize]) {
        for &index in indices {
            let machine = &mut self.cluster.machines[index];
            machine.disk.lock().power_cut = Some(machine.process.killed.clone());
            machine.process.killed.cancel();
            machine.clock_error_s = *[0, 301, 86_400].choose(&mut self.random).unwrap();
        }
        for &index in indices {
            self.cluster.kill_origin(index).await;
        }
    }

    async fn start_origins(&mut self, indices: &[usize]) -> Result<()> {
        for &index in indices {
            self.cluster.start_origin(index).await?;
        }
        sleep(SETTLING_TIME).await;
        self.record_timelines()
    }

    async fn restore_disks(&mut self, indices: &[usize], backup_index: usize, kind: RestoreKind) {
        if kind != RestoreKind::CopyWithoutReboot {
            self.cut_power(indices).await;
        }
        for &index in indices {
            self.cluster.kill_origin(index).await;
            let machine = &mut self.cluster.machines[index];
            machine
                .disk
                .lock()
                .restore_image(&self.backups[backup_index][index]);
            machine.is_copy = kind != RestoreKind::VolumeSnapshot;
        }
    }

    async fn force_recovery(&mut self, indices: &[usize]) -> Result<()> {
        self.start_origins(indices).await?;
        for &index in indices {
            self.get_origin(index).log.force_recovery(Vec::new()).await;
        }
        sleep(SETTLING_TIME).await;
        self.publish_parts(indices).await
    }

    /// Empties `wiped`, and continues with it and `survivor`.
    async fn recover_with_empty_disk(&mut self, survivor: usize, wiped: usize) -> Result<()> {
        self.cut_power(&ALL).await;
        let disk = &self.cluster.machines[wiped].disk;
        disk.lock().restore_image(&Image::new());
        self.acknowledged.clear();
        self.force_recovery(&[survivor, wiped]).await
    }

    /// Starts all origins, and does what their status asks of the operator, who keeps the history of `kept`.
    async fn resume_cluster(&mut self, kept: usize) -> Result<()> {
        self.start_origins(&ALL).await?;
        for _ in 0..10 {
            let origins = ALL.map(|index| self.get_origin(index));
            let statuses = origins.each_ref().map(|origin| origin.log.get_status());
            let conflicts = statuses.map(|status| status.conflicts);
            if conflicts
                .as_flattened()
                .contains(&Some(PeerConflict::Diverged))
            {
                // An old disk that fits both histories cannot be the choice between them.
                let is_choice = |&index: &usize| {
                    conflicts
                        .iter()
                        .any(|peers| peers[index] == Some(PeerConflict::Diverged))
                };
                let kept = [kept, 0, 1, 2].into_iter().find(is_choice).unwrap_or(kept);
                for origin in &origins {
                    origin.log.discard_history(ReplicaId::ALL[kept]).await;
                }
            } else if statuses
                .iter()
                .any(|status| status.phase == Phase::MajorityLost)
            {
                for origin in &origins {
                    origin.log.force_recovery(Vec::new()).await;
                }
            } else if self.cluster.machines.iter().all(Machine::is_ready) {
                return self.record_timelines();
            }
            sleep(SETTLING_TIME).await;
        }
        let statuses = ALL.map(|index| self.get_origin(index).log.get_status());
        bail!("the origins are not ready: {statuses:?}")
    }

    async fn run_event(&mut self, event: Event) -> Result<()> {
        let previous_epoch = self.read_epoch().await?;
        let mut indices = ALL;
        indices.shuffle(&mut self.random);
        let [mut first, second, _] = indices;
        let several = &indices[..self.random.random_range(2..=3)];
        let backup_index = self.random.random_range(0..self.backups.len());
        let kinds = [
            RestoreKind::VolumeSnapshot,
            RestoreKind::CopyAfterReboot,
            RestoreKind::CopyWithoutReboot,
        ];
        let kind = *kinds.choose(&mut self.random).unwrap();
        match event {
            Event::CutPower => self.cut_power(several).await,
            Event::RecoverWithoutLoss => {
                self.cut_power(&indices[1..]).await;
                self.force_recovery(&[first, second]).await?;
            }
            Event::RestoreOneDisk => self.restore_disks(&[second], backup_index, kind).await,
            Event::RestoreSeveralDisks => {
                self.restore_disks(several, backup_index, kind).await;
                self.acknowledged.clear();
            }
            Event::RecoverWithLoss => {
                self.cut_power(&[first]).await;
                sleep(SETTLING_TIME).await;
                self.publish_parts(&indices[1..]).await?;
                self.take_backup();
                self.recover_with_empty_disk(first, second).await?;
            }
            Event::LoseRivalPart => {
                let faults = *list_rival_faults().choose(&mut self.random).unwrap();
                let should_reboot = self.random.random();
                first = self.lose_rival_part(faults, should_reboot).await?;
            }
            Event::LoseAcknowledgingDisk => {
                let fault = *DISK_FAULTS.choose(&mut self.random).unwrap();
                let is_leader = self.random.random();
                first = self
                    .lose_acknowledging_disk(Some(fault), true, is_leader)
                    .await?;
            }
        }
        self.resume_cluster(first).await?;
        let may_lose_parts = matches!(
            event,
            Event::RestoreSeveralDisks | Event::RecoverWithLoss | Event::LoseRivalPart
        );
        ensure!(
            may_lose_parts || self.read_epoch().await? == previous_epoch,
            "the epoch has changed"
        );
        self.publish_and_check().await
    }

    async fn publish_and_check(&mut self) -> Result<()> {
        self.publish_parts(&ALL).await?;
        self.take_backup();
        self.publish_parts(&ALL).await?;
        sleep(SETTLING_TIME).await;
        self.check_acknowledged_parts()
    }
}

fn run_scenario(seed: u64, scenario: impl AsyncFnOnce(&mut Run) -> Result<()>) -> Result<()> {
    run_in_virtual_time(seed, async |schedule| {
        let mut run = Run::new(schedule.cluster, seed);
        run.resume_cluster(0).await?;
        run.publish_and_check().await?;
        scenario(&mut run).await
    })
}

#[test]
fn seeded_restores_give_no_path_a_second_body() {
    let run_events = async |run: &mut Run| {
        let events = [
            Event::CutPower,
            Event::RecoverWithoutLoss,
            Event::RestoreOneDisk,
            Event::RestoreSeveralDisks,
            Event::RestoreSeveralDisks,
            Event::RecoverWithLoss,
            Event::LoseRivalPart,
            Event::LoseAcknowledgingDisk,
        ];
        for index in 0..EVENT_COUNT {
            let event = *events.choose(&mut run.random).unwrap();
            let result = run.run_event(event).await;
            result.with_context(|| format!("after event {index}, {event:?}"))?;
        }
        Ok(())
    };
    let errors: Vec<_> = (read_seeds(DEFAULT_SEEDS).into_par_iter())
        .filter_map(|seed| {
            Some(format!(
                "seed {seed}: {}",
                run_scenario(seed, run_events).err()?
            ))
        })
        .collect();
    assert!(errors.is_empty(), "{}", errors.join("\n"));
}

#[test]
fn restore_of_all_disks_renews_the_epoch_only_on_evidence() {
    for (kind, expects_renewal) in [
        (RestoreKind::VolumeSnapshot, false),
        (RestoreKind::CopyAfterReboot, true),
        (RestoreKind::CopyWithoutReboot, true),
    ] {
        let scenario = async |run: &mut Run| {
            let previous_epoch = run.read_epoch().await?;
            run.restore_disks(&ALL, 0, kind).await;
            run.acknowledged.clear();
            run.resume_cluster(0).await?;
            assert_eq!(run.read_epoch().await? != previous_epoch, expects_renewal);
            run.publish_and_check().await
        };
        run_scenario(1, scenario)
            .with_context(|| format!("{kind:?}"))
            .unwrap();
    }
}

#[test]
fn old_disk_that_reboots_beside_a_lost_origin_neither_votes_nor_revives_a_stream() {
    let scenario = async |run: &mut Run| {
        let [rebooted, running, lost] = ALL;
        run.take_backup();
        run.cut_power(&[lost]).await;
        let stream = STREAM.into();
        let deletion = Operation::Command(Command::DeleteStream { stream });
        run.get_origin(running)
            .log
            .commit_operation(deletion)
            .await?;
        run.restore_disks(&[rebooted], 1, RestoreKind::VolumeSnapshot)
            .await;
        run.start_origins(&[rebooted]).await?;
        let has_stream = |origin: &Origin| {
            origin
                .log
                .read_state()
                .sequencer
                .timeline()
                .find_stream(STREAM)
                .is_some()
        };
        let origin = run.get_origin(rebooted);
        assert!(!origin.log.is_readable());
        assert_eq!(origin.log.get_status().phase, Phase::AwaitingPeers);
        for index in [rebooted, running] {
            let token = format!("Bearer {}", run.cluster.ingest_token);
            let request =
                Request::get(format!("/v1/streams/{STREAM}")).header(AUTHORIZATION, token);
            let server = run.cluster.network.find_server(index).context("down")?;
            let response = server.ingest.oneshot(request.body(Body::empty())?).await?;
            assert_eq!(response.status(), 503);
        }
        run.resume_cluster(running).await?;
        assert!(!ALL.iter().any(|&index| has_stream(&run.get_origin(index))));
        Ok(())
    };
    run_scenario(1, scenario).unwrap();
}

#[test]
fn long_power_cut_keeps_the_epoch_and_every_path() {
    let scenario = async |run: &mut Run| {
        let expected_epoch = run.read_epoch().await?;
        run.cut_power(&ALL).await;
        sleep(Duration::from_secs(3600)).await;
        run.resume_cluster(0).await?;
        assert_eq!(run.read_epoch().await?, expected_epoch);
        run.publish_and_check().await
    };
    run_scenario(1, scenario).unwrap();
}

#[test]
fn forced_recovery_without_a_loss_keeps_the_epoch_and_every_path() {
    run_scenario(1, async |run| {
        run.run_event(Event::RecoverWithoutLoss).await
    })
    .unwrap();
}

#[test]
fn origin_of_an_earlier_recovery_overwrites_no_later_part() {
    let scenario = async |run: &mut Run| {
        // Two recoveries give the first origin higher terms than the later one without it has.
        for survivor in [0, 0, 2] {
            run.recover_with_empty_disk(survivor, 1).await?;
        }
        run.start_origins(&[0]).await?;
        assert_eq!(run.get_origin(0).log.get_status().phase, Phase::Diverged);
        run.publish_parts(&[1, 2]).await?;
        run.resume_cluster(2).await?;
        run.publish_and_check().await
    };
    run_scenario(1, scenario).unwrap();
}

#[test]
fn location_has_the_incarnation_although_the_stream_is_deleted_before_the_reply() {
    let scenario = async |run: &mut Run| {
        run.run_event(Event::CutPower).await?;
        let (origin, stream) = (run.get_origin(0), run.read_stream(0).await?);
        let (track, index) = (&stream.tracks[0], stream.tracks[0].part_indices().end);
        let position = track.next_position().unwrap();
        let uri = format!("/v1/streams/{STREAM}/tracks/v0/parts/{position}?duration_us=300000");
        let token = format!("Bearer {}", run.cluster.ingest_token);
        let request = Request::put(uri).header(AUTHORIZATION, token);
        let server = run.cluster.network.find_server(0).context("down")?;
        let mut upload = pin!(server.ingest.oneshot(request.body(Body::from("part"))?));
        // The handler is not polled between the commit and the deletion.
        poll_fn(|context| {
            let state = origin.log.read_state();
            let stream = state.sequencer.timeline().find_stream(STREAM).unwrap();
            if stream.tracks[0].part_indices().end > index {
                return Poll::Ready(());
            }
            drop(state);
            (upload.as_mut().poll(context)).map(|response| panic!("{response:?} has no commit"))
        })
        .await;
        let deletion = Command::DeleteStream {
            stream: STREAM.into(),
        };
        origin
            .log
            .commit_operation(Operation::Command(deletion))
            .await?;
        let expected = format_part_path(&stream, TrackId(0), index);
        assert_eq!(upload.await?.headers()[LOCATION], expected);
        Ok(())
    };
    run_scenario(1, scenario).unwrap();
}

#[test]
fn forced_recovery_leaves_out_no_origin_that_the_operator_reaches() {
    let scenario = async |run: &mut Run| {
        run.cluster.machines[2].process.pause_for(4 * SETTLING_TIME);
        (run.restore_disks(&[0, 1], 0, RestoreKind::CopyWithoutReboot)).await;
        run.start_origins(&[0, 1]).await?;
        for index in [0, 1] {
            let origin = run.get_origin(index);
            ensure!(origin.log.get_status().phase == Phase::MajorityLost);
            let request =
                Request::post(FORCE_RECOVERY_PATH).header(RUNNING_ORIGINS_HEADER, NAMES.join(","));
            let token = &run.cluster.admin_token;
            let (status, body) = (run
                .cluster
                .send_request(index, token, request, String::new()))
            .await?;
            ensure!(status == 409 && body.contains(NAMES[2]), "{status}: {body}");
            origin.log.force_recovery(ReplicaId::ALL.into()).await;
        }
        sleep(SETTLING_TIME).await;
        run.resume_cluster(2).await?;
        run.publish_and_check().await
    };
    run_scenario(1, scenario).unwrap();
}
