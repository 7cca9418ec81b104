//! The net figures, beside the older ones that they correct.

use super::*;

const LIGHT: usize = 2;

fn so_far_s(during: Span, at: f64) -> f64 {
    during.overlap_s(Span { from: 0.0, until: at })
}

/// A third tenant, of weight 1, has a job with `wants_cpus = 0`. The others pay for it by weight.
fn with_a_light_tenant(cpus: f64, during: Span) -> Trace {
    let mut trace = run();
    trace.tenants.push(Tenant { name: "light".into(), weight: 1.0, ..Tenant::default() });
    trace.demands.push(Demand { tenant: LIGHT, during: CYCLE, ..Demand::default() });
    trace.samples.iter_mut().for_each(|it| it.cpu_s.push(cpus * so_far_s(during, it.at)));
    trace.views.iter_mut().for_each(|view| view.threads.push(0));
    starve(&mut trace, OWNER, 0.75 * cpus, during);
    starve(&mut trace, BORROWER, 0.25 * cpus, during);
    trace
}

#[test]
fn the_net_figures_of_a_flawless_run_are_the_old_ones() {
    let net = Figures::of(&run()).net;
    assert_near(net.net_handover_s, 10.0);
    assert_near(net.net_share_s, 0.25);
    assert_near(net.net_lapses, 0.0);
    assert_near(net.net_error, 0.0);
    assert_eq!(net.overhead, None);
}

#[test]
fn what_a_light_job_uses_is_owed_to_nobody_else() {
    let figures = Figures::of(&with_a_light_tenant(1.0, SPIKE));
    assert_near(figures.fair_error, 1.0 / 8.0);
    assert_eq!((figures.spike.share_s, figures.spike.handover_s), (None, None));
    assert_near(figures.net.net_error, 0.0);
    assert_near(figures.net.net_share_s, 0.25);
    assert_near(figures.net.net_handover_s, 10.0);
}

#[test]
fn a_light_job_is_entitled_to_no_more_than_its_tenants_share() {
    let net = Figures::of(&with_a_light_tenant(2.4, SPIKE)).net;
    // Its share is a fifth of 8 CPUs, and the owner gets 4.2 of its 4.8.
    assert_near(net.net_error, 0.8 / 1.6);
    assert_eq!((net.net_error_tenant.as_deref(), net.net_error_is_excess), (Some("light"), true));
    assert_eq!(net.net_share_s, None);
}

#[test]
fn a_light_jobs_burst_is_judged_over_twenty_seconds_of_its_share() {
    let trace = with_a_light_tenant(4.8, Span { from: 50.0, until: 50.5 });
    assert_near(Figures::of(&trace).net.net_error, 0.5 * 3.2 / (20.0 * 1.6));
}

#[test]
fn spinning_for_a_light_job_is_not_its_demand() {
    let mut trace = with_a_light_tenant(1.0, SPIKE);
    trace.samples.iter_mut().for_each(|it| it.spun_s = vec![0.0, 0.0, 0.5 * it.cpu_s[LIGHT]]);
    assert_near(Figures::of(&trace).net.net_error, 0.5 / 7.5);
}

#[test]
fn a_light_job_adds_to_the_demand_of_its_tenants_other_jobs() {
    let mut trace = run();
    trace.demands[OWNER].cpus = 3.0;
    starve(&mut trace, OWNER, 3.0, SPIKE);
    starve(&mut trace, BORROWER, -3.0, SPIKE);
    // Of the owner's 3 CPUs, one went to its light job.
    trace.samples.iter_mut().for_each(|it| it.light_cpu_s = vec![0.0, so_far_s(SPIKE, it.at)]);
    let figures = Figures::of(&trace);
    assert_near(figures.fair_error, 0.0);
    assert_near(figures.net.net_error, 1.0 / 4.0);
}

#[test]
fn the_nodes_work_for_a_tenant_is_its_service_as_far_as_the_kernel_saw_them_run() {
    let figures = |nodes_cpus: f64| {
        let mut trace = run();
        starve(&mut trace, OWNER, 3.0, SPIKE);
        for it in &mut trace.samples {
            it.charged_s = vec![0.0, 3.0 * so_far_s(SPIKE, it.at)];
            let nodes_cpu_s = nodes_cpus * so_far_s(SPIKE, it.at);
            it.overhead = Some(Overhead { nodes_cpu_s, control_cpu_s: 0.0 });
        }
        Figures::of(&trace)
    };
    assert_near(figures(3.0).fair_error, 0.5);
    assert_near(figures(3.0).net.net_error, 0.0);
    assert_near(figures(1.5).net.net_error, 0.25);
}

#[test]
fn charges_are_not_believed_for_what_nodes_did_at_another_time_or_unseen() {
    for is_seen in [true, false] {
        let mut trace = run();
        starve(&mut trace, OWNER, 3.0, SPIKE);
        for it in &mut trace.samples {
            it.charged_s = vec![0.0, 3.0 * so_far_s(SPIKE, it.at)];
            let nodes_cpu_s = 9.0 * it.at.min(20.0);
            it.overhead = is_seen.then_some(Overhead { nodes_cpu_s, control_cpu_s: 0.0 });
        }
        assert_near(Figures::of(&trace).net.net_error, 0.5);
    }
}

#[test]
fn a_lapse_delays_the_net_handover() {
    let mut trace = with_a_light_tenant(1.0, SPIKE);
    starve(&mut trace, OWNER, 5.25, Span { from: 60.0, until: 60.1 });
    let net = Figures::of(&trace).net;
    assert_near(net.net_share_first_s, 0.25);
    assert_near(net.net_share_s, 30.35);
    assert_near(net.net_handover_s, 30.35);
    assert_eq!(net.net_lapses, Some(6.0 / 1196.0));
}

#[test]
fn there_is_no_net_handover_unless_the_borrower_shrinks() {
    let mut trace = run();
    place(&mut trace, 40.0..95.0, [10; 8]);
    let net = Figures::of(&trace).net;
    assert_near(net.net_share_s, 0.25);
    assert_eq!(net.net_handover_s, None);
}

#[test]
fn no_time_is_left_out_after_a_fault() {
    let mut trace = run();
    let during = Span { from: 50.0, until: 54.0 };
    trace.outages.push(Outage {
        node: 1,
        fault: Fault::Pause,
        during: Span { until: 53.99, ..during },
    });
    starve(&mut trace, OWNER, 6.0, during);
    let figures = Figures::of(&trace);
    assert_near(figures.spike.share_s, 0.25);
    // It was due 3/4 of 7 CPUs for 4 s. The worst window is the first, with 26 s of 6 CPUs besides.
    assert_near(figures.net.net_error, 21.0 / (156.0 + 21.0));
    assert_near(figures.net.net_share_s, 24.25);
    assert!(figures.failures(&trace).contains(&"P4 was broken: fair_error is 0.119".into()));
}

#[test]
fn overhead_is_the_runtimes_part_of_the_measured_capacity_in_the_cycle() {
    let mut trace = run();
    trace.cycle.from = 20.0;
    for it in &mut trace.samples {
        let warm_up_s = it.at.min(20.0);
        let (nodes_cpu_s, control_cpu_s) = (0.4 * it.at + warm_up_s, 0.1 * it.at);
        it.overhead = Some(Overhead { nodes_cpu_s, control_cpu_s });
        // The machine delivers 5 of the 8 CPUs.
        let (workers_cpu_s, runtime_cpu_s) = (4.6 * it.at, nodes_cpu_s);
        it.host = Some(Host { workers_cpu_s, runtime_cpu_s, ..Host::default() });
    }
    let net = Figures::of(&trace).net;
    assert_near(net.node_overhead, 0.08);
    assert_near(net.control_overhead, 0.02);
    assert_near(net.overhead, 0.1);
}

#[test]
fn pinned_nodes_are_judged_by_the_net_figures_and_others_by_the_old() {
    let failures = |light_cpus, is_pinned| {
        let mut trace = with_a_light_tenant(light_cpus, SPIKE);
        trace.nodes.iter_mut().for_each(|node| node.is_pinned = is_pinned);
        trace.samples.iter_mut().for_each(|it| it.overhead = Some(Overhead::default()));
        Figures::of(&trace).failures(&trace).join("; ")
    };
    assert!(failures(1.0, false).contains("fair_error is 0.125"));
    assert_eq!(failures(1.0, true), "");
    assert_eq!(
        failures(2.4, true),
        "net_handover_s is missing; net_share_s is missing; P4 was broken: net_error is 0.500"
    );
}

#[test]
fn only_moves_ten_seconds_after_the_last_change_are_steady_ones() {
    let mut trace = run();
    for view in &mut trace.views {
        let moves = [5.0, 15.0, 39.0, 41.0, 95.0].iter().filter(|&&at| at <= view.at);
        view.nodes[0].sent.threads_moved = moves.count() as u64;
    }
    assert_eq!(Figures::of(&trace).steady_moves, Some(2));
    let bursts = (0..24).map(|nth| Span { from: 5.0 * f64::from(nth), until: 120.0 });
    trace.demands.extend(bursts.map(|during| Demand { during, cpus: 1.0, ..Demand::default() }));
    assert_eq!(Figures::of(&trace).steady_moves, None);
}

#[test]
fn the_last_line_is_short_and_has_the_keys_of_the_json() {
    let figures = Figures::of(&with_a_light_tenant(1.0, SPIKE));
    let (line, json) = (figures.line(), serde_json::to_value(&figures).unwrap());
    assert!(line.contains(" handover_s=- net_handover_s=10.00 "), "{line}");
    assert!(line.contains(" fair_error=0.125 net_error=0.000 "), "{line}");
    let keys = Vec::from_iter(line.split(' ').map(|pair| pair.split_once('=').unwrap().0));
    assert!(keys.iter().all(|key| json.get(key).is_some()), "{line}");
    assert!(keys.iter().map(|key| key.len() + "=12345.67 ".len()).sum::<usize>() < 580);
}
