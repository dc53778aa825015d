//! Parsing and validation of scenario files.

use livetier_checker::document::Document;
use livetier_harness::scenario::Scenario;
use proptest::{prelude::*, test_runner::RngSeed};

const HEADER: &str = "duration_s = 30\n[[audience]]\nviewers = 10\n";

#[test]
fn light_load_replaces_a_cpu_quota_with_pauses() {
    let fault = "[[fault]]\nat_s = 1\nkind = 'cpu-limit'\ntarget = 'shields'\ncpu_cores = 0.5";
    let mut scenario = Scenario::parse(&format!("{HEADER}{fault}")).unwrap();
    scenario.reduce_load();
    let fault = &scenario.faults[0];
    assert_eq!((fault.cpu_share, fault.cpu_cores), (Some(0.02), None));
}

#[test]
fn shorter_duration_leaves_out_the_later_repetitions() {
    let fault = "[[fault]]\nat_s = 1\nkind = 'evict'\ntarget = 'edges'\nrepeat = 3\nevery_s = 10";
    let mut scenario = Scenario::parse(&format!("{HEADER}{fault}")).unwrap();
    scenario.set_duration(21.0);
    assert_eq!(scenario.faults[0].repeat, Some(2));
}

#[test]
fn mistake_names_its_line_and_key() {
    let cases = [
        (
            "viewerz = 1",
            "line 4, key `audience[0].viewerz`: unknown field",
        ),
        ("dvr_share = 30", "line 4, key `audience[0].dvr_share`"),
        (
            "edges = ['edge-9']",
            "line 4, key `audience[0].edges`: \"edge-9\"",
        ),
        (
            "[stream]\nsize_scale = 'thin'",
            "line 5, key `stream.size_scale`: invalid type",
        ),
        (
            "[stream]\nsize_scale = nan",
            "line 5, key `stream.size_scale`: must be between",
        ),
        (
            "[[fault]]\nat_s = 1\nkind = 'crash'",
            "line 6, key `fault[0].kind`: unknown variant",
        ),
        (
            "[[fault]]\nat_s = 1\nkind = 'kill'",
            "line 4, key `fault[0].target`: this kill fault needs it",
        ),
        (
            "[[fault]]\nat_s = 99\nkind = 'encoder-stall'",
            "line 5, key `fault[0].at_s`",
        ),
        (
            "[[fault]]\nat_s = 1\nkind = 'kill'\ntarget = 'edge-1, edge-9'",
            "line 7, key `fault[0].target`: \"edge-9\"",
        ),
        (
            "[[fault]]\nat_s = 1\nkind = 'kill'\ntarget = 'leader'\ndelay_ms = 5",
            "line 8, key `fault[0].delay_ms`: does not apply",
        ),
        (
            "[[fault]]\nat_s = 1\nkind = 'cpu-limit'\ntarget = 'shields'\ncpu_share = 1\ncpu_cores = 1",
            "line 8, key `fault[0].cpu_share`: does not apply",
        ),
        ("[gates]\nwaive = ['P3b']", "line 5, key `gates.waive[0]`"),
        ("[gates.limits]\nstalls = 0", "line 5, key `gates.limits"),
        (
            "[gates.group.other]\njoin_p50_ms = 1",
            "line 4, key `gates.group.other`",
        ),
        (
            "[config.edge]\nthreadz = 1",
            "line 5, key `config.edge.threadz`",
        ),
        ("name = ", "line 4"),
        (
            "[topology]\ningest_regions = ['asia']",
            "line 5, key `topology.ingest_regions`: \"asia\"",
        ),
        (
            "[topology.packets]\nsysctls = { 'vm.swappiness' = '1' }",
            "line 5, key `topology.packets.sysctls`",
        ),
        (
            "[[fault]]\nat_s = 1\nkind = 'loss'\ntarget = 'shields'\nloss_percent = 2",
            "line 6, key `fault[0].kind`: a loss fault needs [topology.packets]",
        ),
        (
            "[topology.packets]\n[[fault]]\nat_s = 1\nkind = 'reset'\ntarget = 'shields'",
            "line 7, key `fault[0].kind`: a reset fault applies only to `viewers`",
        ),
        (
            "[[fault]]\nat_s = 1\nkind = 'pause'\ntarget = 'origins !leader'",
            "line 7, key `fault[0].target`: `leader` cannot be negated",
        ),
        (
            "[[fault]]\nat_s = 10\nkind = 'evict'\ntarget = 'edges'\nrepeat = 3\nevery_s = 10",
            "line 8, key `fault[0].repeat`: a fault at 30 s",
        ),
    ];
    for (text, expected) in cases {
        let message = Scenario::parse(&format!("{HEADER}{text}\n"))
            .unwrap_err()
            .to_string();
        assert!(message.starts_with(expected), "{text:?} gave {message:?}");
    }
}

#[test]
fn origin_delay_is_that_of_the_most_distant_origin() {
    let regions = "regions = [
        { name = 'europe', round_trip_ms = 4, shields = 1, edges = 1 },
        { name = 'americas', round_trip_ms = 80, shields = 1, edges = 0 },
        { name = 'asia', round_trip_ms = 160, shields = 0, edges = 0 },
    ]";
    for (origins, expected) in [
        ("", [2.0, 40.0]),
        (
            "origin_regions = ['europe', 'americas', 'americas']",
            [40.0, 40.0],
        ),
        (
            "origin_regions = ['americas', 'americas', 'americas']",
            [40.0, 0.0],
        ),
        (
            "origin_regions = ['europe', 'americas', 'asia']",
            [80.0, 80.0],
        ),
    ] {
        let scenario = Scenario::parse(&format!("{HEADER}[topology]\n{regions}\n{origins}"));
        let nodes = scenario.unwrap().topology.list_nodes();
        assert_eq!([3, 4].map(|index| nodes[index].origin_delay_ms), expected);
    }
}

#[test]
fn random_faults_depend_only_on_the_seed() {
    let describe = |text: String| Scenario::parse(&text).unwrap().describe_schedule();
    let expected = describe(format!("seed = 1\n{HEADER}[random]\n"));
    assert!(expected.lines().count() > 6);
    assert_eq!(
        describe(format!("\u{feff}seed = 1\n{HEADER}[random]\n").replace('\n', "\r\n")),
        expected
    );
    assert_ne!(describe(format!("seed = 2\n{HEADER}[random]\n")), expected);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]
    #[test]
    fn any_value_gives_a_schedule_or_a_located_error(
        index: prop::sample::Index,
        value in r#"-?[0-9]{1,20}|-?inf|nan|1e-?300|0|\[\]|\{\}|"[ -!#-\[]{0,8}""#,
    ) {
        let text = concat!(include_str!("../../../../scenarios/shield-overload.toml"), "[random]\nmean_gap_s = 1\nstart_s = 1");
        let assignments: Vec<_> = text.lines().filter(|line| line.contains(" = ")).collect();
        let line = *index.get(&assignments);
        let replacement = format!("{} = {value}", line.split_once(" = ").unwrap().0);
        match Scenario::parse(&text.replacen(line, &replacement, 1)) {
            Ok(scenario) => prop_assert!(scenario.describe_schedule().contains("overload")),
            Err(error) => prop_assert!(error.to_string().starts_with("line "), "{error}"),
        }
    }
}
