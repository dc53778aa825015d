//! Carries a state of format version 1 or 2 up to the first branch, which only this version writes.
//!
//! Origins stop at different entries, and an old entry can commit after the upgrade. So the old
//! rules apply to all entries before that one, and each origin converts its state there. Until
//! then `cluster` is `None` and `sequencer` is empty, so the origin serves and deletes nothing.

use anyhow::{Context, Result};
use livetier_consensus::{Entry, LogId, Snapshot};
use livetier_upgrade::OldState;

use super::ReplicatedState;

impl ReplicatedState {
    pub(super) fn from_old_snapshot(snapshot: &Snapshot) -> Result<Self> {
        let old = OldState::decode(&snapshot.state).context("its version is not 1, 2, 3 or 4")?;
        Ok(Self::wrap_old_state(old, snapshot.last))
    }

    /// Returns whether the old rules have applied the entry. If not, the state is of this version.
    pub(super) fn replay_old_entry(&mut self, id: LogId, entry: &Entry) -> Result<bool> {
        let payload = &entry.payload[..];
        let is_old = OldState::has_old_version(payload);
        let mut old = match self.old.take() {
            Some(old) if is_old || (payload.is_empty() && entry.branch.is_none()) => old,
            Some(old) => {
                *self = livetier_encoding::decode(&old.convert())?;
                return Ok(false);
            }
            None if is_old && self.cluster.is_none() => {
                OldState::create_empty(self.applied.term, self.applied.index)
            }
            None => return Ok(false),
        };
        (old.replay_entry(id.term, id.index, payload)).context("the payload is invalid")?;
        *self = Self::wrap_old_state(old, id);
        Ok(true)
    }

    /// Returns `identity`, or the one that an upgrade after the `unapplied` entries will set.
    pub fn predict_identity<'a>(&self, unapplied: impl Iterator<Item = &'a Entry>) -> Option<u64> {
        let payloads = unapplied.map(|entry| &entry.payload[..]);
        let empty = OldState::default();
        (self.identity).or_else(|| {
            self.old
                .as_ref()
                .unwrap_or(&empty)
                .predict_identity(payloads)
        })
    }

    fn wrap_old_state(old: OldState, applied: LogId) -> Self {
        let mut state = Self::default();
        (state.applied, state.identity, state.clock_ms) = (applied, old.identity(), old.clock_ms());
        state.old = Some(old);
        state
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use livetier_consensus::{Replica, ReplicaId};
    use rmpv::Value;

    use super::*;

    /// The fields of version 2 that the live state does without.
    const DROPPED_FIELDS: [&str; 3] = ["ineffective_at", "previously_requested_at", "settings"];

    /// Asserts that `live` has each value of `old`. It may omit default values, and have more fields.
    fn assert_includes(live: &Value, old: &Value, path: &str) {
        match (live, old) {
            (Value::Map(live), Value::Map(old)) => {
                let is_kept = |key: &Value| !DROPPED_FIELDS.contains(&key.as_str().unwrap_or(""));
                for (key, old) in old.iter().filter(|(key, _)| is_kept(key)) {
                    let live = live.iter().find(|(other, _)| other == key);
                    let live = live.map_or(&Value::Nil, |(_, value)| value);
                    assert_includes(live, old, &format!("{path}.{key}"));
                }
            }
            (Value::Array(live), Value::Array(old)) if live.len() == old.len() => {
                (live.iter().zip(old)).for_each(|(live, old)| assert_includes(live, old, path))
            }
            (Value::Binary(live), Value::Array(old)) => {
                assert_eq!(&Vec::from_iter(live.iter().copied().map(Value::from)), old)
            }
            (Value::Nil, Value::Boolean(false)) => {}
            (Value::Nil, _) if old.as_u64() == Some(0) => {}
            _ => assert_eq!(live, old, "{path}"),
        }
    }

    /// A live field whose tag differs from its old one would silently get its default value.
    #[test]
    fn conversion_keeps_every_value_whichever_snapshot_the_replay_starts_from() {
        let steps: Vec<(u64, Bytes, u8)> = postcard::from_bytes(include_bytes!(
            "../../../../storage/upgrade/src/tests/version_2.bin"
        ))
        .unwrap();
        let mut states = [ReplicatedState::default(), ReplicatedState::default()];
        for (index, (term, payload, _)) in (1..).zip(steps) {
            let id = LogId { term, index };
            let create_entry = |payload| Entry {
                term,
                payload,
                branch: None,
            };
            for state in &mut states {
                assert!(
                    state
                        .replay_old_entry(id, &create_entry(payload.clone()))
                        .unwrap()
                );
            }
            if index % 70 == 0 {
                states[1] =
                    ReplicatedState::from_snapshot(&states[1].clone().into_snapshot()).unwrap();
            }
            if index % 100 == 0 {
                let [live, restarted] = states.clone().map(|mut state| {
                    assert!(
                        !state
                            .replay_old_entry(id, &create_entry(vec![3].into()))
                            .unwrap()
                    );
                    livetier_encoding::encode(&state)
                });
                assert!(live == restarted, "entry {index}");
                let old = states[0].old.clone().unwrap().convert();
                let [live, old] =
                    [live, old].map(|encoded| livetier_encoding::decode(&encoded).unwrap());
                assert_includes(&live, &old, "state");
            }
        }
    }

    /// The files are those of a cluster of commit c4b66b60 with a direct writer, redundant encoders, subtitles,
    /// events and a restart of all origins. One origin kept its whole log, and another wrote the snapshots.
    #[test]
    fn log_of_release_0_3_0_replays_to_its_snapshot_from_any_start() {
        let [log, first, last] = [
            &include_bytes!("release_0_3_0/log.v3.zst")[..],
            include_bytes!("release_0_3_0/first-snapshot.v3.zst"),
            include_bytes!("release_0_3_0/last-snapshot.v3.zst"),
        ]
        .map(|compressed| zstd::decode_all(compressed).unwrap());
        let [first, last] = [first, last].map(|file| Snapshot::decode(&file).unwrap());
        let expected = ReplicatedState::from_snapshot(&last).unwrap();
        assert_eq!(expected.sequencer.timeline().streams().len(), 3);
        for mut state in [
            ReplicatedState::default(),
            ReplicatedState::from_snapshot(&first).unwrap(),
        ] {
            let mut replica =
                Replica::new(ReplicaId::First, 1, &log, state.applied, &state.branches);
            replica.restore_commit(last.last);
            while let Some((id, entry)) = replica.take_committed() {
                state.apply_entry(id, &entry, &mut Vec::new()).unwrap();
            }
            let snapshot = state.into_snapshot();
            assert_eq!(
                (snapshot.last, snapshot.state[0]),
                (last.last, last.state[0])
            );
            let [live, old, reloaded] = [&snapshot, &last, &expected.clone().into_snapshot()]
                .map(|snapshot| livetier_encoding::decode(&snapshot.state[1..]).unwrap());
            // Release 0.3.0 needs each of its fields in the snapshot of an upgraded peer.
            assert_has_fields(&live, &old, "state");
            // A new field must have the value that it gets from a snapshot of that release.
            assert_has_fields(&reloaded, &live, "reloaded");
        }
    }

    fn assert_has_fields(live: &Value, old: &Value, path: &str) {
        match (live, old) {
            (Value::Map(live), Value::Map(old)) => {
                for (key, old) in old {
                    let path = format!("{path}.{key}");
                    let (_, live) = live.iter().find(|(other, _)| other == key).expect(&path);
                    assert_has_fields(live, old, &path);
                }
            }
            (Value::Array(live), Value::Array(old)) if live.len() == old.len() => {
                (live.iter().zip(old)).for_each(|(live, old)| assert_has_fields(live, old, path))
            }
            _ => assert_eq!(live, old, "{path}"),
        }
    }
}
