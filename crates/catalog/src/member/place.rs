//! Who is at which member's address.
//!
//! Invariant: a supervisor starts etcd, or changes its members, only while the address that `--index`
//! names leads to that very supervisor. Flags prove nothing: an index can be wrong, and a name can have
//! passed to a successor. A machine may resolve its own name to itself, so the others are asked too.

use super::Address;
use super::change::change_members;
use super::supervisor::{REQUEST_DEADLINE, Supervisor, WATCH_EVERY, members};
use crate::etcd::Client;
use crate::etcd::api::{ListMembers, Member, UpdateMember};
use anyhow::Result;
use futures::future::{join_all, ready};
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use tidewater_transport::Endpoint;
use tokio::net::lookup_host;
use tokio::time::{sleep, timeout};

/// Drawn at random as a supervisor starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Instance(pub u64);

/// What one supervisor asks of another.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Question {
    /// Answered with a [`Report`](super::admission::Report).
    Report,
    /// Answered with its own [`Instance`].
    Instance,
    /// Answered with the [`Instance`] that it finds at this address, if any.
    InstanceAt(String),
}

/// The name is looked up each time, since a connection that was made by it may lead to a machine that has lost it.
pub(super) async fn instance_at(endpoint: &Endpoint, address: &str) -> Option<Instance> {
    let found = timeout(REQUEST_DEADLINE, lookup_host(address)).await.ok()?.ok()?;
    let ask = |at: SocketAddr| async move {
        endpoint.call(&at.to_string(), &Question::Instance, REQUEST_DEADLINE).await.ok()
    };
    FuturesUnordered::from_iter(found.map(ask)).filter_map(ready).next().await
}

impl Supervisor {
    /// Asks every supervisor who is at this member's address, and fails unless it is this one.
    pub(super) async fn check_place(&self) -> Result<(), &'static str> {
        let (all, index) = (&self.args.members, self.args.index);
        let question = &Question::InstanceAt(all[index].supervisor());
        let views = join_all((0..all.len()).map(|member| self.ask(member, question))).await;
        judge_place(self.instance, index, &Vec::from_iter(views.into_iter().map(Option::flatten)))
    }

    /// Returns once etcd lists this voter at the address in its flags. Data that was restored or moved
    /// has the address of the machine that wrote it.
    pub(super) async fn correct_address(&self, own_etcd: &Client) {
        let peer_urls = vec![self.args.members[self.args.index].peer_url()];
        loop {
            let listed = own_etcd.call(&ListMembers { linearizable: true }).await;
            let id = listed.header.member_id;
            if !listed.members.iter().any(|it| it.id == id && it.peer_urls != peer_urls) {
                return;
            }
            let update = UpdateMember { id, peer_urls: peer_urls.clone() };
            if let Err(error) = change_members(own_etcd, &update).await {
                tracing::warn!("cannot give etcd this member's new address: {error:#}");
                sleep(WATCH_EVERY).await;
            }
        }
    }

    /// Notes a member that has been replaced at another host, since these flags may be older than that.
    pub(super) async fn note_move(&self, etcd: &Client) {
        let Ok(enrolled) = timeout(WATCH_EVERY, members(etcd)).await else { return };
        if enrolled.len() != self.args.members.len() {
            return;
        }
        let moved = find_move(&self.args.members, &enrolled);
        if std::mem::replace(&mut *self.moved.lock(), moved.clone()) != moved
            && let Some((index, Address { host, .. })) = moved
        {
            let listed = &self.args.members[index].host;
            tracing::warn!("etcd has a member at {host}, where the --member flags have {listed}");
        }
    }

    /// Where etcd last had this member, if not where the flags do.
    pub(super) fn moved_address(&self, member: usize) -> Option<Address> {
        self.moved.lock().clone().filter(|it| it.0 == member).map(|it| it.1)
    }
}

/// `views` has, for each member, whom its supervisor finds at the address of member `index`.
fn judge_place(me: Instance, index: usize, views: &[Option<Instance>]) -> Result<(), &'static str> {
    if views.iter().flatten().any(|&found| found != me) {
        Err(
            "another head answers at this member's address; check --index, or stop the head that has been replaced",
        )
    } else if views[index].is_none() {
        Err("this member's address does not lead to this machine; check --index and --member")
    } else if views.iter().flatten().count() < views.len().min(2) {
        Err("not every member can be heard, or none can reach this one")
    } else {
        Ok(())
    }
}

/// The index and the address of the one member whose host in etcd is not that in the flags.
fn find_move(flags: &[Address], enrolled: &[Member]) -> Option<(usize, Address)> {
    let urls = Vec::from_iter(enrolled.iter().flat_map(|member| &member.peer_urls));
    let absent =
        Vec::from_iter((0..flags.len()).filter(|&at| !urls.contains(&&flags[at].peer_url())));
    let [index] = absent[..] else { return None };
    let url = urls.into_iter().find(|url| flags.iter().all(|it| it.peer_url() != **url))?;
    let port = format!(":{}", flags[index].peer_port);
    let host = url.strip_prefix("https://")?.strip_suffix(&port)?.into();
    Some((index, Address { host, ..flags[index].clone() }))
}

#[test]
fn a_place_is_taken_only_if_another_supervisor_confirms_it_and_none_objects() {
    let (me, other) = (Some(Instance(1)), Some(Instance(2)));
    let may_start = |views: &[Option<Instance>]| judge_place(Instance(1), 0, views).is_ok();
    assert!(may_start(&[me]) && may_start(&[me, None, me]));
    for views in [[other; 3], [me, me, other], [me, None, None], [None, me, me]] {
        assert!(!may_start(&views), "{views:?}");
    }
}

#[test]
fn a_move_is_followed_only_if_it_is_clear_which_member_moved() {
    let flags = ["a", "b", "c"].map(|host| host.parse::<Address>().unwrap());
    let among = |hosts: [&str; 3]| {
        let at =
            |host| Member { peer_urls: vec![format!("https://{host}:2380")], ..Member::default() };
        find_move(&flags, &hosts.map(at))
    };
    assert_eq!(among(["c", "[::2]", "a"]), Some((1, "[::2]".parse().unwrap())));
    assert_eq!(among(["c", "b", "a"]), None);
    assert_eq!(among(["x", "y", "a"]), None);
}
