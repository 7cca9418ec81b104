//! An endpoint on a thread of its own, which echoes messages and hands streams to a function.

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use std::{fs::File, os::fd::AsFd, sync::mpsc, thread};
use tidewater_transport::{Authority, BulkStream, Endpoint, Inbound, Options, Role, decode};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

pub struct Machine {
    pub endpoint: Endpoint,
    pub address: String,
    pub runtime: Handle,
    _running: oneshot::Sender<()>,
}

impl Machine {
    pub fn start(
        authority: &Authority,
        namespace: Option<String>,
        ip: &str,
        options: Options,
        receive: impl Fn(BulkStream) + Clone + Send + 'static,
    ) -> Self {
        let credentials = authority.issue(Role::Controller, "bench").unwrap();
        let listen = format!("{ip}:0").parse().unwrap();
        let (started, parts) = mpsc::channel();
        let (running, mut stopped) = oneshot::channel();
        let serve = async move {
            let (endpoint, mut incoming) =
                Endpoint::bind(listen, credentials, options).await.unwrap();
            started.send((endpoint.clone(), Handle::current())).unwrap();
            loop {
                let inbound = tokio::select! {
                    Some(inbound) = incoming.recv() => inbound,
                    _ = &mut stopped => return,
                };
                match inbound {
                    Inbound::Call { responder, .. } => responder.reply(&()),
                    Inbound::Notice { bytes, .. } => {
                        endpoint.send(&decode::<String>(&bytes).unwrap(), &0_u64);
                    }
                    Inbound::Direct { .. } => {}
                    Inbound::Stream(stream) => {
                        let receive = receive.clone();
                        thread::spawn(move || receive(stream));
                    }
                }
            }
        };
        thread::spawn(move || {
            if let Some(name) = namespace {
                let file = File::open(format!("/run/netns/{name}")).unwrap();
                move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
            }
            Builder::new_current_thread().enable_all().build().unwrap().block_on(serve);
        });
        let (endpoint, runtime) = parts.recv().unwrap();
        Self { address: endpoint.local_addr().to_string(), endpoint, runtime, _running: running }
    }
}
