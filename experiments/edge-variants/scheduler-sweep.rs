// Append this to crates/transport/http/src/scheduler/simulation/mod.rs, and run the ignored test `sweep`.
#[test]
#[ignore]
fn sweep() {
    let slow = |mut s: Setup, noise: f64| {
        s.groups.iter_mut().for_each(|g| g.slow_link_share = 0.1);
        s.speed_noise = noise;
        s
    };
    let ramp = |u: f64| Setup {
        groups: vec![create_group(u, 0.0..12.0), create_group(0.01, 14.0..34.0)],
        duration_s: 36.0,
        ..Setup::default()
    };
    let half = |u: f64| Setup {
        speeds: vec![(16.0..30.0, 0.5)],
        has_quota: true,
        ..create_setup(u, &[])
    };
    let moved = |u: f64| {
        create_setup(
            u / 2.0,
            &[Group {
                is_moved: true,
                ..create_group(u / 2.0, 16.0..16.01)
            }],
        )
    };
    let cases = vec![
        ("ramp.82 n.15", slow(ramp(0.82), 0.15)),
        ("ramp.87 n.15", slow(ramp(0.87), 0.15)),
        ("ramp.91 n.08", slow(ramp(0.91), 0.08)),
        (
            "dipA",
            slow(
                Setup {
                    speeds: vec![(16.0..19.0, 0.8)],
                    duration_s: 24.0,
                    ..create_setup(0.86, &[])
                },
                0.0,
            ),
        ),
        (
            "dipMild",
            slow(
                Setup {
                    speeds: vec![(16.0..30.0, 0.8)],
                    ..create_setup(0.86, &[])
                },
                0.03,
            ),
        ),
        (
            "dipB",
            slow(
                Setup {
                    speeds: vec![(16.0..16.4, 0.3), (19.0..19.4, 0.3)],
                    duration_s: 24.0,
                    ..create_setup(0.86, &[])
                },
                0.0,
            ),
        ),
        ("rampN", slow(ramp(0.84), 0.25)),
        (
            "dip.86",
            slow(
                Setup {
                    speeds: vec![(16.0..18.0, 0.8), (24.0..24.3, 0.3)],
                    ..create_setup(0.86, &[])
                },
                0.0,
            ),
        ),
        ("half.80", slow(half(0.8), 0.06)),
        ("half.86", slow(half(0.86), 0.06)),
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
        ("moved.7", slow(moved(0.7), 0.06)),
        ("moved.85", slow(moved(0.85), 0.06)),
    ];
    let filter = std::env::var("CASE").unwrap_or_default();
    for (name, setup) in cases
        .iter()
        .filter(|c| filter.split(',').any(|f| c.0.contains(f)))
    {
        let outs: Vec<Outcome> = std::thread::scope(|s| {
            (0..10)
                .map(|seed| s.spawn(move || simulate(setup, seed)))
                .collect::<Vec<_>>()
                .into_iter()
                .map(|h| h.join().unwrap())
                .collect()
        });
        let mean = |f: &dyn Fn(&Player) -> usize| {
            Vec::from_iter((0..setup.groups.len()).map(|g| {
                outs.iter()
                    .map(|o| o.groups[g].iter().map(f).sum::<usize>())
                    .sum::<usize>()
                    / 10
            }))
        };
        let pass = outs
            .iter()
            .filter(|o| {
                let all = || o.groups.iter().flatten();
                all().filter(|p| p.has_stalled).count() <= 4
                    && all().all(|p| !p.was_refused)
                    && all().map(|p| p.late_part_count).sum::<usize>() <= 45
                    && all()
                        .filter(|p| p.join_duration > Some(Duration::from_secs(2)))
                        .count()
                        <= 8
            })
            .count();
        println!(
            "{name:14} pass={pass:2} stall={:?} late={:?} refused={:?} slowjoin={:?} shed={} start={} trail={}",
            mean(&|p| p.has_stalled as usize),
            mean(&|p| p.late_part_count),
            mean(&|p| p.was_refused as usize),
            mean(&|p| (p.join_duration > Some(Duration::from_secs(2))) as usize)[0],
            outs.iter().map(|o| o.shed_count).sum::<u64>() / 10,
            outs.iter()
                .map(|o| o.max_start_delay)
                .max()
                .unwrap()
                .as_millis(),
            outs.iter().map(|o| o.max_trail_count).max().unwrap()
        );
    }
}
