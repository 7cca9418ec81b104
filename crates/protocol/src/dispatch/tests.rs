//! A source whose destinations take bytes at steady rates.

use super::*;

const MB: u64 = 1_000_000;
const JOB: JobId = JobId(1);
const TICK: Duration = Duration::from_millis(100);

/// Has 30 threads of 8 MB for each destination, which has nine tenths of them on its disk.
struct Source {
    dispatcher: Dispatcher,
    here: BTreeMap<ThreadId, Migrant>,
    /// For each destination, the threads that are under way, and what it has taken of the first.
    streams: Vec<(Vec<(ThreadId, BatchId)>, u64)>,
    now: Duration,
    stolen: usize,
}

fn key(thread: ThreadId) -> ThreadKey {
    ThreadKey { job: JOB, thread }
}

impl Source {
    fn new(destinations: u32) -> Self {
        let (mut dispatcher, mut here) = (Dispatcher::default(), BTreeMap::new());
        for node in (0..destinations).map(NodeId) {
            let migrants = Vec::from_iter((0..30).map(|n| Migrant {
                thread: ThreadId(u64::from(node.0) * 30 + n),
                bytes: 8 * MB,
                warm: vec![node],
                is_bound: false,
            }));
            let to = Seat { node, session: Default::default() };
            dispatcher.add(
                Route { tenant: TenantId(1), job: JOB, to, order: Some(node.0.into()) },
                &migrants,
            );
            here.extend(migrants.into_iter().map(|it| (it.thread, it)));
        }
        let streams = vec![Default::default(); destinations as usize];
        Self { dispatcher, here, streams, now: Duration::ZERO, stolen: 0 }
    }

    fn remove(&mut self, thread: ThreadId) {
        self.dispatcher.remove(key(thread));
        self.streams.iter_mut().for_each(|(threads, _)| threads.retain(|it| it.0 != thread));
    }

    fn dispatch(&mut self) {
        while let Some(action) = self.dispatcher.poll(|_| 1, |_| Readiness::Ready) {
            if let Action::Send { key, to, lane, .. } = action {
                self.streams[to.node.0 as usize].0.push((key.thread, lane.batch));
            }
        }
    }

    fn tick(&mut self, mb_per_s: &[u64]) {
        self.now += TICK;
        for (at, rate) in mb_per_s.iter().enumerate() {
            self.dispatch();
            let mut budget_bytes = rate * MB / 10;
            while let Some(&(thread, batch)) = self.streams[at].0.first() {
                let is_warm = self.here[&thread].warm == [NodeId(at as u32)];
                let cost_bytes = if is_warm { 8 * MB / 10 } else { 8 * MB };
                let bytes = budget_bytes.min(cost_bytes.saturating_sub(self.streams[at].1));
                self.dispatcher.on_sent(batch, bytes);
                budget_bytes -= bytes;
                self.streams[at].1 += bytes;
                if self.streams[at].1 < cost_bytes {
                    break;
                }
                if is_warm {
                    self.dispatcher.on_warm_move(JOB, 8 * MB, cost_bytes);
                }
                self.streams[at].1 = 0;
                self.here.remove(&thread);
                self.remove(thread);
                self.dispatch();
            }
        }
        for reroute in self.dispatcher.review(JOB, self.now, self.here.values().cloned().collect())
        {
            self.remove(reroute.migrant.thread);
            self.dispatcher.reroute(reroute);
            self.stolen += 1;
        }
        self.dispatch();
    }

    /// Returns the seconds until every order is done.
    fn run(&mut self, mb_per_s: &[u64]) -> f64 {
        while self.dispatcher.orders_done().len() < mb_per_s.len() && self.now.as_secs() < 100 {
            self.tick(mb_per_s);
        }
        self.now.as_secs_f64()
    }
}

#[test]
fn like_destinations_keep_the_threads_whose_checkpoints_they_have() {
    let mut source = Source::new(4);
    source.run(&[20, 24, 15, 28]);
    assert_eq!((source.here.len(), source.stolen), (0, 0));
}

#[test]
fn a_destination_with_a_tenth_of_the_speed_holds_nobody_up_for_long() {
    let mut source = Source::new(6);
    let (seconds, stolen) = (source.run(&[20, 20, 2, 20, 20, 20]), source.stolen);
    assert!(source.here.is_empty(), "an order was done while its threads were here");
    assert!(seconds < 3.5 && stolen < 28, "{seconds} s and {stolen} stolen, against 12 s");
}

#[test]
fn one_that_takes_nothing_loses_all_its_threads() {
    let mut source = Source::new(3);
    let (seconds, stolen) = (source.run(&[100, 0, 100]), source.stolen);
    assert!(seconds < 3.0 && stolen == 30, "{seconds} s and {stolen} stolen");
}

#[test]
fn a_job_that_is_only_spreading_out_sends_each_thread_where_it_was_ordered() {
    let (mut source, thread) = (Source::new(2), ThreadId(1000));
    source.here.insert(thread, Migrant { thread, bytes: MB, warm: Vec::new(), is_bound: false });
    source.run(&[100, 2]);
    assert_eq!((source.here.len(), source.stolen), (1, 0));
}

#[test]
fn a_withdrawn_order_changes_only_its_own_moves() {
    let mut source = Source::new(3);
    source.tick(&[0; 3]);
    let under_way = source.streams.clone();
    for batch in source.dispatcher.keep_orders(&[0, 2]) {
        source.dispatcher.halt(batch).into_iter().for_each(|key| source.remove(key.thread));
    }
    source.tick(&[0; 3]);
    assert_eq!(source.streams, [under_way[0].clone(), Default::default(), under_way[2].clone()]);
    source.run(&[20; 3]);
    assert_eq!((source.here.len(), source.dispatcher.orders_done()), (30, vec![0, 2]));
}

#[test]
fn a_busy_thread_is_passed_over_and_goes_first_once_it_is_free() {
    let (mut dispatcher, first) = (Source::new(1).dispatcher, key(ThreadId(0)));
    let busy = |key| if key == first { Readiness::Busy } else { Readiness::Ready };
    let is_of = |action, thread| matches!(action, Some(Action::Send { key, .. }) if key == thread);
    assert!(is_of(dispatcher.poll(|_| 1, busy), key(ThreadId(1))));
    dispatcher.wake(first);
    assert!(is_of(dispatcher.poll(|_| 1, |_| Readiness::Ready), first));
}

/// Each of so many jobs has one thread, which is to go to the node that `to` gives.
fn storm(jobs: u64, to: impl Fn(u64) -> u32) -> Dispatcher {
    let mut dispatcher = Dispatcher::default();
    for job in 0..jobs {
        let to = Seat { node: NodeId(to(job)), session: Default::default() };
        let migrant = Migrant { thread: ThreadId(0), bytes: MB, warm: Vec::new(), is_bound: false };
        dispatcher
            .add(Route { tenant: TenantId(1), job: JobId(job), to, order: Some(job) }, &[migrant]);
    }
    dispatcher
}

/// Those that begin to move now. Only each job's first thread is free to.
fn begun(dispatcher: &mut Dispatcher) -> Vec<ThreadKey> {
    let readiness =
        |key: ThreadKey| if key.thread.0 == 0 { Readiness::Ready } else { Readiness::Busy };
    let actions = std::iter::from_fn(|| dispatcher.poll(|_| 1, readiness));
    actions
        .filter_map(|it| if let Action::Send { key, .. } = it { Some(key) } else { None })
        .collect()
}

#[test]
fn a_storm_of_orders_opens_few_lanes_at_a_time_and_all_are_carried_out() {
    for (nodes, most) in [(1, lanes::MOST_TO_ONE_NODE), (100, lanes::MOST_OUTGOING)] {
        let mut dispatcher = storm(500, |job| job as u32 % nodes);
        let mut moving = begun(&mut dispatcher);
        while let Some(key) = moving.pop() {
            assert!(moving.len() < most);
            dispatcher.remove(key);
            moving.extend(begun(&mut dispatcher));
        }
        assert_eq!(dispatcher.orders_done().len(), 500);
    }
}

#[test]
fn a_destination_that_takes_nothing_leaves_lanes_for_the_others() {
    let mut dispatcher = storm(500, |job| u32::from(job == 499));
    assert!(begun(&mut dispatcher).iter().any(|key| key.job == JobId(499)));
}

#[test]
fn a_tenant_whose_moves_hold_every_lane_leaves_one_for_another() {
    let mut dispatcher = storm(500, |_| 0);
    let stalled = begun(&mut dispatcher)[0];
    for job in [JobId(1000), JobId(1001)] {
        let route = Route { tenant: TenantId(2), job, ..dispatcher.route(stalled).unwrap() };
        let migrant = Migrant { thread: ThreadId(0), bytes: MB, warm: Vec::new(), is_bound: false };
        dispatcher.add(route, &[migrant]);
    }
    assert_eq!(begun(&mut dispatcher), [ThreadKey { job: JobId(1000), thread: ThreadId(0) }]);
}

#[test]
fn a_batch_whose_threads_are_all_busy_gives_up_its_lane() {
    let mut dispatcher = storm(lanes::MOST_TO_ONE_NODE as u64 + 1, |_| 0);
    let first = begun(&mut dispatcher)[0];
    let migrant = Migrant { thread: ThreadId(1), bytes: MB, warm: Vec::new(), is_bound: false };
    dispatcher.reroute(Reroute { migrant, route: dispatcher.route(first).unwrap() });
    dispatcher.remove(first);
    assert_eq!(begun(&mut dispatcher).len(), 1);
}
