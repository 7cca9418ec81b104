//! Bulk across links that the kernel shapes, while a bystander calls across the busiest one.

use crate::{block_on, cpu_seconds, machine::Machine, percentile};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, thread};
use tidewater_model::TenantId;
use tidewater_transport::{Authority, BulkStream, Class, Flow, Options};

pub const PATTERNS: &str = "one,fan-in,fan-out,churn,duplex,classes,slow";
/// Machine 0 is the busy one, and the last is the bystander.
const MACHINES: usize = 10;
const SETTLE: Duration = Duration::from_millis(500);
const MEASURE: Duration = Duration::from_secs(3);
const PIECE_BYTES: usize = 256 << 10;

/// One thread's work: stream after stream of `stream_bytes`, each confirmed before the next.
#[derive(Clone, Copy)]
struct Lane {
    from: usize,
    to: usize,
    flow: Flow,
    stream_bytes: usize,
    /// The reader takes at most this part of a link.
    reader_part: f64,
}

fn lanes(pattern: &str) -> Vec<Lane> {
    let flow = |tenant, weight, class| Flow { tenant: TenantId(tenant), weight, class };
    let lane = |from, to| {
        let flow = flow(0, 1.0, Class::Move);
        Lane { from, to, flow, stream_bytes: usize::MAX, reader_part: f64::INFINITY }
    };
    let ragged = |n: usize, lane| Lane { stream_bytes: (1 + n * 5 % 15) << 20, ..lane };
    match pattern {
        "one" => vec![lane(1, 0)],
        "fan-in" => (1..9).map(|from| lane(from, 0)).collect(),
        "fan-out" => (1..9).map(|to| lane(0, to)).collect(),
        "churn" => (0..12).map(|n| ragged(n + n / 3, lane(3 + n / 3, n % 3))).collect(),
        "duplex" => (1..5).flat_map(|peer| [lane(peer, 0), lane(0, peer + 4)]).collect(),
        "classes" => vec![
            lane(1, 0),
            lane(2, 0),
            Lane { flow: flow(1, 3.0, Class::Move), ..lane(3, 0) },
            Lane { flow: flow(0, 1.0, Class::Checkpoint), ..lane(4, 0) },
            Lane { flow: flow(0, 1.0, Class::Background), ..lane(5, 0) },
        ],
        "slow" => vec![Lane { reader_part: 0.1, ..lane(1, 0) }, lane(2, 0)],
        _ => panic!("the patterns are {PATTERNS}"),
    }
}

pub fn run(gbits: f64, modes: &str, patterns: &str) {
    let link_bits_per_s = (gbits * 1e9) as u64;
    enter_a_network_of_our_own(link_bits_per_s);
    println!("{:8}{:8}  full  CPU s/GB  quiet p50/p99 ms  busy p50/p99 ms  lanes %", "", "");
    for pattern in patterns.split(',') {
        for mode in modes.split(',') {
            let options = Options {
                link_bits_per_s: (mode == "on").then_some(link_bits_per_s),
                storm_control: mode != "off",
                ..Options::default()
            };
            print!("{pattern:8}{mode:8}");
            measure(&lanes(pattern), &options, link_bits_per_s as f64 / 8.0);
        }
    }
}

/// Runs this program again in new namespaces, which vanish with it, and lays out the links.
fn enter_a_network_of_our_own(rate: u64) {
    if env::var_os("LINK_BENCH_INSIDE").is_none() {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--net", "--mount"]).args(env::args());
        panic!("cannot run unshare: {}", unshare.env("LINK_BENCH_INSIDE", "").exec());
    }
    let burst = (rate / 8 / 1000).max(128 << 10);
    let tbf = format!("root tbf rate {rate}bit burst {burst} latency 20ms");
    let script = format!(
        "mount -t tmpfs none /run; ip link add switch up type bridge
         for n in $(seq 0 {}); do
           ip netns add m$n; ip link add m$n up master switch type veth peer name eth0 netns m$n
           ip -n m$n addr add 10.0.0.1$n/24 dev eth0; ip -n m$n link set eth0 up
           tc qdisc add dev m$n {tbf}; tc -n m$n qdisc add dev eth0 {tbf}
         done",
        MACHINES - 1
    );
    assert!(Command::new("sh").args(["-ec", &script]).status().unwrap().success());
}

fn measure(lanes: &[Lane], options: &Options, link_bytes_per_s: f64) {
    let authority = Authority::generate().unwrap();
    let received: Arc<[_]> = lanes.iter().map(|_| AtomicU64::new(0)).collect();
    let stop = Arc::new(AtomicBool::new(false));
    let machine = |n| {
        let (received, stop) = (received.clone(), stop.clone());
        let receive = move |stream| _ = block_on(receive(stream, &received, &stop));
        let (namespace, ip) = (format!("m{n}"), format!("10.0.0.1{n}"));
        Machine::start(&authority, Some(namespace), &ip, options.clone(), receive)
    };
    let machines: Vec<_> = (0..MACHINES).map(machine).collect();
    let ping = |time| ping(&machines[MACHINES - 1], &machines[0].address, time);

    let quiet = ping(Duration::from_secs(1));
    let (busy, seconds, cpu, bytes) = thread::scope(|scope| {
        for (number, lane) in lanes.iter().enumerate() {
            let (from, to, stop) = (&machines[lane.from], &machines[lane.to], &stop);
            let rate = lane.reader_part * link_bytes_per_s;
            scope.spawn(move || {
                while !stop.load(Relaxed) {
                    let stream = block_on(from.endpoint.open(&to.address, lane.flow)).unwrap();
                    let sent = block_on(send(stream, (number, rate), lane.stream_bytes, stop));
                    assert!(sent.is_ok() || stop.load(Relaxed), "{sent:?}");
                }
            });
        }
        thread::sleep(SETTLE);
        let take = || Vec::from_iter(received.iter().map(|bytes| bytes.swap(0, Relaxed) as f64));
        let (_, began, cpu_before) = (take(), Instant::now(), cpu_seconds());
        let busy = ping(MEASURE);
        let outcome = (busy, began.elapsed().as_secs_f64(), cpu_seconds() - cpu_before, take());
        stop.store(true, Relaxed);
        outcome
    });

    let percent = |bytes: f64| 100.0 * bytes / seconds / link_bytes_per_s;
    let through = |on: fn(&Lane) -> bool| -> f64 {
        lanes.iter().zip(&bytes).filter(|(lane, _)| on(lane)).map(|(_, bytes)| bytes).sum()
    };
    let full = percent(through(|lane| lane.to == 0).max(through(|lane| lane.from == 0)));
    let cpu = cpu / bytes.iter().sum::<f64>() * 1e9;
    let each: Vec<_> = bytes.iter().map(|&bytes| format!("{:.0}", percent(bytes))).collect();
    println!("{full:5.1}%  {cpu:8.2}  {quiet:>16}  {busy:>15}  {}", each.join(" "));
}

async fn send(
    stream: BulkStream,
    header: (usize, f64),
    bytes: usize,
    stop: &AtomicBool,
) -> std::io::Result<()> {
    let (mut writer, mut reader) = stream.split();
    writer.send(&header).await?;
    let piece = vec![7; PIECE_BYTES];
    for _ in (0..bytes / PIECE_BYTES).take_while(|_| !stop.load(Relaxed)) {
        writer.write_all(&piece).await?;
    }
    writer.finish().await?;
    reader.at_end().await.map(drop)
}

async fn receive(
    stream: BulkStream,
    received: &[AtomicU64],
    stop: &AtomicBool,
) -> std::io::Result<()> {
    let (writer, mut reader) = stream.split();
    let (lane, rate): (usize, f64) = reader.recv().await?;
    let (mut piece, began, mut total) = (vec![0; PIECE_BYTES], Instant::now(), 0);
    while let bytes @ 1.. = reader.read(&mut piece).await? {
        if stop.load(Relaxed) {
            return Ok(());
        }
        received[lane].fetch_add(bytes as u64, Relaxed);
        total += bytes;
        thread::sleep(Duration::from_secs_f64(total as f64 / rate).saturating_sub(began.elapsed()));
    }
    writer.finish().await
}

/// Calls once a millisecond, whether or not earlier calls have been answered.
fn ping(from: &Machine, to: &str, time: Duration) -> String {
    let (endpoint, to) = (from.endpoint.clone(), to.to_owned());
    let pings = from.runtime.spawn(async move {
        let call = move || {
            let (endpoint, to, began) = (endpoint.clone(), to.clone(), Instant::now());
            async move {
                endpoint.call::<()>(&to, &0_u64, Duration::from_secs(10)).await.unwrap();
                began.elapsed().as_secs_f64() * 1e3
            }
        };
        call().await;
        let mut ticks = tokio::time::interval(Duration::from_millis(1));
        let mut calls = tokio::task::JoinSet::new();
        for _ in 0..time.as_millis() {
            ticks.tick().await;
            calls.spawn(call());
        }
        calls.join_all().await
    });
    let mut times = futures::executor::block_on(pings).unwrap();
    format!("{:.2} / {:.2}", percentile(&mut times, 0.5), percentile(&mut times, 0.99))
}
