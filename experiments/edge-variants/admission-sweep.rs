// Declare this as a module of crates/transport/http/src/scheduler/simulation, and run the ignored test `sweep`.
// The variable CASE selects cases by parts of their names, separated by commas.
use super::*;
#[test]
#[ignore]
fn sweep() {
    let slow = |mut s: Setup, noise: f64| {
        s.groups.iter_mut().for_each(|g| g.slow_link_share = 0.1);
        s.speed_noise = noise;
        s
    };
    let ramp = |u: f64| Setup {
        groups: vec![
            create_group(u / 2.0, 0.0..6.0),
            create_group(u / 2.0, 6.0..12.0),
            create_group(0.01, 14.0..34.0),
        ],
        duration_s: 40.0,
        ..Setup::default()
    };
    let over = |u: f64| Setup {
        groups: vec![
            create_group(0.4, 0.0..8.0 / u),
            create_group(u - 0.4, 8.0 / u..20.0),
        ],
        duration_s: 40.0,
        ..Setup::default()
    };
    let half = |u: f64| Setup {
        speeds: vec![(16.0..30.0, 0.5)],
        has_quota: true,
        ..create_setup(u, &[])
    };
    let moved = |u: f64, m: f64| {
        create_setup(
            u,
            &[Group {
                is_moved: true,
                ..create_group(m, 16.0..16.01)
            }],
        )
    };
    let sp = |u: f64, speeds: Vec<(Range<f64>, f64)>| Setup {
        speeds,
        duration_s: 28.0,
        ..create_setup(u, &[])
    };
    let cases = vec![
        ("ramp.78 n.25", slow(ramp(0.78), 0.25)),
        ("ramp.82 n.15", slow(ramp(0.82), 0.15)),
        ("ramp.87 n.15", slow(ramp(0.87), 0.15)),
        ("ramp.87 n.08", slow(ramp(0.87), 0.08)),
        ("ramp.91 n.03", slow(ramp(0.91), 0.03)),
        ("over1.1 n.08", slow(over(1.1), 0.08)),
        ("over1.25 n.15", slow(over(1.25), 0.15)),
        ("over1.25 n.25", slow(over(1.25), 0.25)),
        ("over1.5 n.15", slow(over(1.5), 0.15)),
        ("pausesurge", {
            let mut setup = create_setup(0.8, &[create_group(2.2, 16.0..18.0)]);
            setup.speeds = vec![(20.0..20.3, 0.0)];
            setup.groups[0].slow_link_share = 0.2;
            setup.duration_s = 28.0;
            setup
        }),
        (
            "sparen.78 n.25",
            slow(
                Setup {
                    has_spare_server: true,
                    ..ramp(0.7)
                },
                0.35,
            ),
        ),
        (
            "sparedip",
            slow(
                Setup {
                    has_spare_server: true,
                    ..sp(0.78, vec![(16.0..16.8, 0.65)])
                },
                0.03,
            ),
        ),
        (
            "sparedip2",
            slow(
                Setup {
                    has_spare_server: true,
                    ..sp(0.86, vec![(16.0..19.0, 0.8)])
                },
                0.0,
            ),
        ),
        ("dipA", slow(sp(0.86, vec![(16.0..19.0, 0.8)]), 0.0)),
        ("dipMild", slow(sp(0.86, vec![(16.0..30.0, 0.8)]), 0.03)),
        (
            "dipB",
            slow(sp(0.86, vec![(16.0..16.4, 0.3), (19.0..19.4, 0.3)]), 0.0),
        ),
        ("pause.4", slow(sp(0.8, vec![(16.0..16.4, 0.0)]), 0.05)),
        ("half.80", slow(half(0.8), 0.06)),
        ("half.80 n.2", slow(half(0.8), 0.2)),
        (
            "spare.80",
            slow(
                Setup {
                    has_spare_server: true,
                    ..half(0.8)
                },
                0.06,
            ),
        ),
        (
            "surge2 n.2",
            slow(create_setup(0.8, &[create_group(2.2, 16.0..18.0)]), 0.2),
        ),
        (
            "surge20 n.25",
            slow(create_setup(0.8, &[create_group(2.2, 16.0..36.0)]), 0.25),
        ),
        ("moved.7", slow(moved(0.35, 0.35), 0.06)),
        ("moved.85", slow(moved(0.425, 0.425), 0.06)),
        ("moved1.6", slow(moved(0.8, 0.8), 0.06)),
        (
            "movedhalf",
            slow(
                Setup {
                    speeds: vec![(16.0..36.0, 0.5)],
                    has_quota: true,
                    ..moved(0.41, 0.41)
                },
                0.06,
            ),
        ),
    ];
    let filter = std::env::var("CASE").unwrap_or_default();
    const N: usize = 18;
    for (name, setup) in cases
        .iter()
        .filter(|c| filter.split(',').any(|f| c.0.contains(f)))
    {
        let outs: Vec<Outcome> = std::thread::scope(|s| {
            (0..N as u64)
                .map(|seed| s.spawn(move || simulate(setup, seed)))
                .collect::<Vec<_>>()
                .into_iter()
                .map(|h| h.join().unwrap())
                .collect()
        });
        let mean = |f: &dyn Fn(&Player) -> usize| {
            Vec::from_iter((0..setup.groups.len()).map(|g| {
                format!(
                    "{:.1}",
                    outs.iter()
                        .map(|o| o.groups[g].iter().map(f).sum::<usize>())
                        .sum::<usize>() as f64
                        / N as f64
                )
            }))
            .join("/")
        };
        let ok = |o: &Outcome| o.groups.iter().flatten().filter(|p| p.has_stalled).count() <= 4;
        let pass = outs
            .iter()
            .filter(|o| ok(o) && !o.groups.iter().flatten().any(|p| p.was_refused))
            .count();
        println!(
            "{name:14} stalled={:20} nostall={:2} pass={:2} admitted={} trail={}",
            mean(&|p| p.has_stalled as usize),
            outs.iter().filter(|o| ok(o)).count(),
            pass,
            outs.iter()
                .map(|o| o.admitted_counts[o.admitted_counts.len() - 8])
                .sum::<usize>()
                / N,
            outs.iter().filter(|o| o.max_trail_count > 3).count()
        );
    }
}
