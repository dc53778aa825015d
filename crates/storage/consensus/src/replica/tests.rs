//! Rules whose violation needs a message order that random schedules almost never produce.

use super::*;
use crate::{
    Entry,
    ReplicaId::{First, Second, Third},
    history::HistorySummary,
    message::{Acceptance, Append, LogSummary, ProofState},
};

const PROCESS_ID: u64 = 7;
const PEER_PROCESS_ID: u64 = 8;

/// Delivers `message`, and completes all writes.
fn exchange_message(replica: &mut Replica, from: ReplicaId, term: u64, message: Message) {
    let history = match &message {
        Message::Append(append) => summarize_branches(append),
        _ => HistorySummary::default(),
    };
    replica.identities[from.index()].process_id = Some(PEER_PROCESS_ID);
    replica.handle_message(Envelope {
        version: VERSION_4,
        from,
        to: First,
        cluster: None,
        process_id: PEER_PROCESS_ID,
        lineage: Lineage::default(),
        history,
        term,
        message,
    });
    while replica.take_write().is_some() {
        replica.finish_write(true);
    }
    replica.take_messages();
}

fn summarize_branches(append: &Append) -> HistorySummary {
    let branches = append
        .entries
        .iter()
        .flat_map(|entry| entry.branch.as_deref());
    HistorySummary {
        branches: Some(branches.copied().collect()),
        ..HistorySummary::default()
    }
}

/// The report of a peer that knows the lineage that `replica` has announced so far.
fn create_report(replica: &Replica, term: u64, last: LogId) -> Message {
    Message::RecoveryResponse {
        process_id: PROCESS_ID,
        log: LogSummary {
            term,
            last,
            proof: ProofState::Proven,
            ..LogSummary::default()
        },
        lineages: replica.lineages,
        is_complete: true,
    }
}

fn create_recovered_replica(reported_terms: [u64; 2]) -> Replica {
    let mut replica = Replica::new(First, PROCESS_ID, &[], LogId::default(), &[]);
    for (from, term) in First
        .peers()
        .into_iter()
        .zip(reported_terms)
        .cycle()
        .take(4)
    {
        let report = create_report(&replica, term, LogId::default());
        exchange_message(&mut replica, from, term, report);
    }
    replica
}

fn create_first_append(term: u64) -> Message {
    Message::Append(Append {
        attempt: 0,
        base: LogId::default(),
        last_index: 1,
        previous: LogId::default(),
        entries: vec![Entry {
            term,
            payload: "entry".into(),
            branch: None,
        }],
        synced_index: 0,
        early_commit_index: 0,
        commit_index: 0,
        read_id: 0,
    })
}

#[test]
fn forgotten_vote_still_excludes_the_earlier_leader() {
    let mut replica = create_recovered_replica([1, 5]);
    exchange_message(&mut replica, Second, 1, create_first_append(1));
    assert_eq!(replica.log.last(), LogId::default());
    exchange_message(&mut replica, Third, 5, create_first_append(5));
    assert_eq!(replica.log.last(), LogId { term: 5, index: 1 });
}

/// Figure 8 of the Raft paper.
#[test]
fn entry_of_an_earlier_term_commits_only_with_one_of_the_current_term() {
    let mut replica = create_recovered_replica([1, 1]);
    for (term, message) in [
        (1, create_first_append(1)),
        (1, Message::Resignation),
        (1, Message::PreVoteGranted),
        (
            3,
            Message::VoteResponse {
                process_id: PROCESS_ID,
                is_granted: true,
            },
        ),
    ] {
        exchange_message(&mut replica, Second, term, message);
    }
    for (index, expected_commit_index) in [(1, 0), (2, 2)] {
        let acceptance = Acceptance {
            read_index: 0,
            received_index: index,
            durable_index: index,
            quorum_index: index,
            read_id: 0,
        };
        exchange_message(&mut replica, Second, 3, Message::AppendAccepted(acceptance));
        assert_eq!(replica.commit_index, expected_commit_index);
    }
}

/// After the loss of either disk, the other must show that the entry cannot have been replaced.
#[test]
fn entry_commits_only_once_the_leader_and_a_follower_have_stored_the_quorum_index() {
    for is_leader_first in [false, true] {
        let mut replica = create_recovered_replica([1, 1]);
        replica.adopt_term(3);
        replica.begin_leadership();
        let finish_write = |replica: &mut Replica| {
            replica.take_write().unwrap();
            replica.finish_write(true);
        };
        let accept_entry = |replica: &mut Replica, quorum_index| {
            let acceptance = Acceptance {
                read_index: 0,
                received_index: 1,
                durable_index: 1,
                quorum_index,
                ..Acceptance::default()
            };
            replica.handle_acceptance(Second, acceptance);
        };
        finish_write(&mut replica);
        accept_entry(&mut replica, u64::from(!is_leader_first));
        assert_eq!(replica.commit_index, 0);
        finish_write(&mut replica);
        assert_eq!(replica.commit_index, u64::from(!is_leader_first));
        accept_entry(&mut replica, 1);
        assert_eq!(replica.commit_index, 1);
    }
}

#[test]
fn recovery_ends_although_the_peers_stay_ahead_of_the_disk() {
    let mut replica = Replica::new(First, PROCESS_ID, &[], LogId::default(), &[]);
    for index in [1, 1, 2] {
        for from in First.peers() {
            let report = create_report(&replica, 1, LogId { term: 1, index });
            exchange_message(&mut replica, from, 1, report);
        }
    }
    assert_eq!(replica.get_status().phase, Phase::CatchingUp);
    exchange_message(&mut replica, Second, 1, create_first_append(1));
    assert_eq!(replica.get_status().phase, Phase::Follower);
}

#[test]
fn snapshot_comes_from_the_third_replica_while_the_link_to_the_leader_is_down() {
    let mut replica = create_recovered_replica([1, 1]);
    let base = LogId { term: 1, index: 9 };
    let heartbeat = Append {
        synced_index: 0,
        early_commit_index: 0,
        attempt: 0,
        base,
        last_index: 9,
        previous: base,
        entries: Vec::new(),
        commit_index: 9,
        read_id: 0,
    };
    exchange_message(&mut replica, Second, 1, Message::Append(heartbeat));
    assert_eq!(replica.get_status().snapshot_source, Some(Second));
    (0..4).for_each(|_| replica.advance_time(HEARTBEAT_INTERVAL));
    let pong = Message::Pong(Pong {
        process_id: PROCESS_ID,
        sent_at: replica.now,
        ..Pong::default()
    });
    exchange_message(&mut replica, Third, 1, pong);
    assert_eq!(replica.get_status().snapshot_source, Some(Third));
}

#[test]
fn read_does_not_wait_for_an_index_that_a_later_generation_has_lost() {
    let mut replica = create_recovered_replica([1, 1]);
    let read_id = replica.request_read();
    for (term, commit_index) in [(1, 100), (1 << 40, 1)] {
        exchange_message(&mut replica, Second, term, create_first_append(term));
        let response = Message::ReadResponse {
            process_id: PROCESS_ID,
            read_id,
            commit_index,
        };
        exchange_message(&mut replica, Second, term, response);
    }
    replica.restore_commit(replica.log.last());
    replica.take_committed().unwrap();
    assert_eq!(replica.poll_completed_read(), read_id);
}

/// Two recoveries from the same backups can elect the same leader in the same term.
#[test]
fn uncommitted_branch_is_replaced_by_one_with_the_same_term() {
    let mut replica = create_recovered_replica([1, 1]);
    for id in [1, 2] {
        let Message::Append(mut append) = create_first_append(1) else {
            unreachable!();
        };
        append.entries[0].branch = Some(Box::new(Branch {
            id,
            fork: LogId::default(),
            cause: Default::default(),
            unproven_count: 0,
        }));
        exchange_message(&mut replica, Second, 1, Message::Append(append));
        assert_eq!(
            Vec::from_iter(replica.log.branches().iter().map(|branch| branch.id)),
            [id]
        );
    }
}

#[test]
fn leader_appends_no_payload_before_its_branch_is_committed() {
    let mut replica = create_recovered_replica([1, 1]);
    replica.adopt_term(3 << 40);
    replica.begin_leadership();
    for expected_last_index in [1, 2] {
        replica.propose_entry("entry".into());
        assert_eq!(replica.log.last().index, expected_last_index);
        let acceptance = Acceptance {
            read_index: 0,
            received_index: 1,
            durable_index: 1,
            quorum_index: 1,
            read_id: 0,
        };
        exchange_message(
            &mut replica,
            Second,
            3 << 40,
            Message::AppendAccepted(acceptance),
        );
    }
}

#[test]
fn append_of_a_process_that_has_answered_no_request_is_dropped() {
    let mut replica = create_recovered_replica([1, 1]);
    replica.handle_message(Envelope {
        version: VERSION_4,
        from: Second,
        to: First,
        cluster: None,
        process_id: PEER_PROCESS_ID + 1,
        lineage: Lineage::default(),
        history: HistorySummary::default(),
        term: 1,
        message: create_first_append(1),
    });
    assert_eq!(replica.log.last(), LogId::default());
}

/// Otherwise the follower would publish that entry's effects under names that the branch cancels.
#[test]
fn follower_applies_no_unproven_entry_before_it_has_received_the_branch() {
    for (unproven_count, is_applied) in [(0, true), (1, false)] {
        let mut replica = create_recovered_replica([1, 1]);
        let Message::Append(mut append) = create_first_append(1) else {
            unreachable!();
        };
        append.commit_index = 2;
        let branch = Branch {
            id: 1,
            fork: LogId { term: 1, index: 1 },
            cause: Default::default(),
            unproven_count,
        };
        replica.handle_message(Envelope {
            version: VERSION_4,
            from: Second,
            to: First,
            cluster: None,
            process_id: PEER_PROCESS_ID,
            lineage: Lineage::default(),
            history: HistorySummary {
                last_branch_id: Some(branch.id),
                branches: Some([branch].into()),
                ..HistorySummary::default()
            },
            term: 1,
            message: Message::Append(append),
        });
        assert_eq!(replica.log.last().index, 1);
        assert_eq!(replica.take_committed().is_some(), is_applied);
    }
}
