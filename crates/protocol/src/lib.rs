//! Tidewater's messages, and the pure decisions made about them.
//!
//! Nothing here touches a socket, a disk or a clock: time and events come in as arguments, and
//! actions go out as values. The simulator therefore runs the very code that ships.
//!
//! | question | modules |
//! |---|---|
//! | Who may run a thread? (P1) | [`entry`], [`directory`] at the leader, [`custody`] at a node |
//! | Until when? | [`leases`]; in a large cluster, [`cells`] and [`warrants`] |
//! | Is this leader's catalog the one that a node knows? | [`lineage`] |
//! | What time is it? | [`time`] |
//! | Which threads move, and which pages when? | [`deal`], [`lanes`], [`migration`], [`precopy`], [`postcopy`], [`readahead`] |
//! | Where is a checkpoint, and is it safe? (P2) | [`holders`], [`billets`], [`chain`], [`durability`] |
//! | When is the next one due? | [`checkpoint_interval`] |
//! | What is a lost thread restored from? | [`recovery`] |
//! | Has a node come back with an old disk? | [`disk_history`] |
//! | What has a thread sent, received and been told? (P3) | [`thread_io`] |
//! | Where are large files, and when may a part be deleted? | [`chunks`] |
//! | How does a job end, and what becomes of its files? | [`ending`] |
//! | How much may a tenant hold? | [`reservation`], [`ledger`] at the leader, [`purse`] at a node |
//! | How is a thread put on disk with no work lost? | [`suspension`] |
//! | What goes over the network? | [`wire`] |
//!
//! `docs/GLOSSARY.md` has the words.

pub mod billets;
pub mod cells;
pub mod chain;
pub mod checkpoint_interval;
pub mod chunks;
pub mod contention;
pub mod custody;
pub mod deal;
pub mod directory;
pub mod disk_history;
pub mod dispatch;
pub mod durability;
pub mod ending;
pub mod entry;
pub mod holders;
pub mod job_recovery;
pub mod lanes;
pub mod leases;
pub mod ledger;
pub mod lineage;
pub mod link_shares;
pub mod migration;
pub mod peak;
pub mod postcopy;
pub mod precopy;
pub mod purse;
pub mod readahead;
pub mod recovery;
pub mod reservation;
pub mod steady_time;
pub mod suspension;
pub mod tentative;
pub mod thread_io;
pub mod time;
pub mod warrants;
pub mod wire;
