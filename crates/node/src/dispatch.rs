//! Hands what arrives from other nodes and controllers to the holder or to the session.
//!
//! Where a message says which node sent it, that must be the node whose certificate it came with.

use crate::Node;
use crate::replicas::{access, holder, restore, serve};
use crate::session::Session;
use crate::transfers::streams::Opening;
use crate::transfers::{link, moves};
use crate::volumes::{repair, replica};
use std::io;
use std::sync::Arc;
use tidewater_model::NodeId;
use tidewater_protocol::wire::peer::{Notice, Reply, Request};
use tidewater_transport::{BulkStream, Inbound, Incoming, Responder, Role, decode};
use tokio::task::spawn_blocking;

pub async fn serve(node: Arc<Node>, mut incoming: Incoming) {
    while let Some(inbound) = incoming.recv().await {
        let understood = match inbound {
            Inbound::Notice { peer, bytes } => decode(&bytes).map(|notice: Notice| {
                if may_say(peer.role, notice.is_a_controllers()) {
                    on_notice(&node, peer.name, notice)
                }
            }),
            Inbound::Call { peer, bytes, responder } => decode(&bytes).map(|request: Request| {
                if may_say(peer.role, request.is_a_controllers()) {
                    on_request(&node, peer.name, request, responder)
                }
            }),
            Inbound::Direct { peer, invitation, link } => {
                if may_say(peer.role, false) {
                    post_from(&node, invitation.from, peer.name, move |session| {
                        session.accept_link(invitation, link)
                    });
                }
                Ok(())
            }
            Inbound::Stream(stream) if !may_say(stream.peer().role, false) => Ok(()),
            Inbound::Stream(stream) => {
                let server = node.clone();
                let started = node.pool.spawn(stream.flow(), async move || {
                    if let Err(error) = on_stream(&server, stream).await {
                        tracing::debug!("a stream broke: {error}");
                    }
                });
                if let Err(error) = started {
                    tracing::warn!("cannot start a kernel thread for a stream: {error}");
                }
                Ok(())
            }
        };
        if let Err(error) = understood {
            tracing::warn!("ignoring a message that makes no sense: {error}");
        }
    }
}

/// A node may not give orders, and a controller has no business with threads' mail or pages.
fn may_say(role: Role, is_a_controllers: bool) -> bool {
    let may = is_a_controllers == (role == Role::Controller);
    if !may {
        tracing::warn!("ignoring a message that a {role:?}'s certificate does not allow");
    }
    may
}

/// With no session there is nobody to tell, and dropping the task fails the call that it holds.
fn post(node: &Node, task: impl FnOnce(&mut Session) + Send + 'static) {
    if let Some(session) = &*node.session.lock() {
        session.post(task);
    }
}

/// Drops the task if `sender` is not the node `from`. An id that is not known yet misleads nobody,
/// since nothing is sent or linked to it.
fn post_from(
    node: &Node,
    from: NodeId,
    sender: Arc<str>,
    task: impl FnOnce(&mut Session) + Send + 'static,
) {
    post(node, move |session| {
        if session.roster.is_named(from, &sender) == Some(false) {
            tracing::warn!("ignoring a message in which {sender} poses as another node");
        } else {
            task(session);
        }
    });
}

fn on_notice(node: &Arc<Node>, sender: Arc<str>, notice: Notice) {
    match notice {
        Notice::Mail { job, origin, hops, packets } => {
            let route =
                move |session: &mut Session| session.route(job, packets, Some((origin, hops)));
            if hops == 0 { post_from(node, origin, sender, route) } else { post(node, route) }
        }
        Notice::Misdirected { key, wrong, better } => {
            post_from(node, wrong, sender, move |session| {
                session.on_misdirected(key, wrong, better)
            })
        }
        Notice::Holding { holder, sound, corrupt } => {
            post_from(node, holder, sender, move |session| {
                session.on_holding(holder, &sound, &corrupt)
            })
        }
        Notice::LongLogs { holder, keys } => {
            post(node, move |session| session.on_long_logs(holder, &keys))
        }
        Notice::Poke { heartbeat, sync } => post(node, move |session| {
            if heartbeat {
                session.urge_heartbeat.notify_one();
            }
            if sync {
                session.sync.request();
            }
        }),
        Notice::Released { key, to } => node.writers.note_release(key, &sender, &to),
        Notice::Sweep(key, number) => post(node, move |session| session.begin_sweep(key, number)),
        Notice::Volumes(names) => node.volume_upkeep.note_news(names),
        Notice::Forget(chains) => access::forget(node, sender, chains),
    }
}

fn on_request(node: &Arc<Node>, sender: Arc<str>, request: Request, responder: Responder) {
    let holder = node.clone();
    match request {
        // The call fails, as if the node were still down.
        Request::Seal(..) | Request::Verify(_) | Request::VerifyVolume(_)
            if node.may_have_anothers_folder() => {}
        Request::Move { job, threads, to } => {
            post(node, move |session| session.move_by_hand(job, threads, to, responder))
        }
        Request::Inspect(job) => {
            post(node, move |session| responder.reply(&Reply::Threads(session.inspect(job))))
        }
        Request::Arrivals { from_serial } => {
            post(node, move |session| {
                responder.reply(&Reply::Arrivals(session.moves.arrivals(from_serial)))
            });
        }
        Request::Append(whom, appends, seen) => drop(spawn_blocking(move || {
            responder.reply(&holder::append(&holder, Some(&sender), whom, appends, seen))
        })),
        Request::ReadBlob { digest, offset, len } => drop(tokio::spawn(async move {
            responder.reply(&Reply::Blob(holder.library.lend(digest, offset, len).await))
        })),
        Request::Verify(keys) => drop(spawn_blocking(move || {
            let is_sound =
                |key, log_end| holder.chains.verify(key).is_ok_and(|it| it.log.end >= log_end);
            let corrupt = keys.into_iter().find(|&(key, end)| !is_sound(key, end)).map(|it| it.0);
            responder.reply(&Reply::Verified { corrupt })
        })),
        Request::Repair(repair) => drop(tokio::spawn(async move {
            let (boot, copied) = (holder.spec.boot, restore::repair(holder, repair).await);
            responder.reply(&Reply::Repaired(copied.map(|()| boot).map_err(|it| it.to_string())))
        })),
        Request::Store(call) => drop(tokio::spawn(async move {
            responder.reply(&Reply::Store(crate::stores::calls::answer(holder, *call).await))
        })),
        Request::RepairVolume(request) => drop(tokio::spawn(async move {
            responder.reply(&Reply::VolumeRepaired(repair::repair(holder, request).await))
        })),
        Request::VerifyVolume(request) => drop(tokio::spawn(async move {
            responder.reply(&Reply::VolumeRepaired(repair::verify(holder, request).await))
        })),
        Request::ReadChunk(tenant, name, id) => drop(tokio::spawn(async move {
            if let Ok(chunk) = replica::read(&holder, tenant, name, id).await {
                responder.reply(&Reply::Chunk(chunk.map(|it| it.into_bytes())))
            }
        })),
        Request::SaveAll { most_age } => {
            post(node, move |session| responder.reply(&Reply::Unsaved(session.save_all(most_age))))
        }
        Request::Stay if node.is_stopping.load(std::sync::atomic::Ordering::Relaxed) => {}
        Request::Ping | Request::Stay => responder.reply(&Reply::Pong),
        Request::Seal(keys, seen) => drop(spawn_blocking(move || {
            responder.reply(&holder::seal(&holder, Some(&sender), keys, seen))
        })),
    }
}

async fn on_stream(node: &Arc<Node>, stream: BulkStream) -> io::Result<()> {
    let (sender, tenant) = (stream.peer().name.clone(), stream.flow().tenant);
    let (writer, mut reader) = stream.split();
    match reader.recv().await? {
        Opening::Move { job, from, to } => {
            moves::receive(node, *job, (from, sender), to, writer, reader).await
        }
        Opening::Stripe(job) => moves::receive_stripe(node, sender, job, writer, reader).await,
        Opening::Save { holder, tenant, keys } => {
            let take = serve::take_saves(node, tenant, sender, holder, &keys, writer, reader);
            unless_disk_hangs(node, take).await
        }
        Opening::WriteChunks(..) if node.may_have_anothers_folder() => {
            Err(io::Error::other("this node has not joined"))
        }
        Opening::WriteChunks(name, room) => {
            replica::take_chunks(node, tenant, (name, room), writer, reader).await
        }
        Opening::ReadChunk(name, id) => replica::give_chunk(node, tenant, (name, id), writer).await,
        Opening::ReadInput(job, range) => {
            crate::stores::relay::give(node, (tenant, job), range, writer).await
        }
        Opening::Probe => link::absorb(node, writer, reader).await,
        Opening::FetchLogs(wanted) => {
            unless_disk_hangs(node, serve::give_logs(node, tenant, sender, wanted, writer)).await
        }
        Opening::Fetch(wanted) => {
            unless_disk_hangs(node, serve::give_checkpoints(node, tenant, sender, wanted, writer))
                .await
        }
    }
}

/// Drops the stream if the disk hangs, since the other end would wait for as long as that lasts.
async fn unless_disk_hangs<T>(
    node: &Node,
    serve: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::select! {
        biased;
        outcome = serve => outcome,
        () = node.disk.hung() => Err(io::Error::other("the disk does not answer")),
    }
}
