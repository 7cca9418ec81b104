//! Works out each process's command line, and issues its credentials.

use crate::{Keys, Layout, NodeOptions, ports::Ports, process::Process};
use anyhow::Result;
use std::net::SocketAddr;
use tidewater_transport::Role;

pub struct Commands<'a> {
    pub layout: &'a Layout,
    pub keys: &'a Keys,
    pub ports: &'a Ports,
}

impl Commands<'_> {
    pub fn etcd(&self, index: usize) -> Result<(String, Process)> {
        tidewater_catalog::member::find_etcd()?;
        let name = format!("etcd-{index}");
        let mut argv = self.member("etcd", Role::Controller, &name)?;
        argv.push(format!("--index={index}"));
        argv.extend(self.ports.etcd.iter().map(|ports| {
            format!("--member=127.0.0.1:{},{},{}", ports.client, ports.peer, ports.supervisor)
        }));
        Ok(self.named(name, argv))
    }

    pub fn controller(&self, index: usize) -> Result<(String, Process)> {
        let name = format!("controller-{index}");
        let mut argv = self.layout.controller_prefix.clone();
        argv.extend(self.member("controller", Role::Controller, &name)?);
        argv.extend([
            format!("--listen={}", self.controller_addresses()[index]),
            format!("--http=127.0.0.1:{}", self.ports.controllers[index].http),
            format!("--admin-token-file={}", self.keys.admin_token_file().display()),
            "--local-cluster".into(),
        ]);
        if !self.ports.etcd.is_empty() {
            let urls =
                self.ports.etcd.iter().map(|ports| format!("https://127.0.0.1:{}", ports.client));
            argv.push(format!("--etcd={}", urls.collect::<Vec<_>>().join(",")));
            argv.push(format!("--peers={}", self.controller_addresses().join(",")));
        }
        argv.extend(self.layout.controller_args.iter().cloned());
        Ok(self.named(name, argv))
    }

    pub fn node(&self, node: &NodeOptions) -> Result<(String, Process)> {
        let mut argv = node.prefix.clone();
        argv.extend(self.member("node", Role::Node, &node.name)?);
        argv.extend([
            format!("--name={}", node.name),
            format!("--listen={}", SocketAddr::new(node.ip, 0)),
            format!("--controllers={}", self.controller_addresses().join(",")),
            format!("--memory={}", node.memory_bytes),
            format!("--machine={}", node.machine),
        ]);
        if node.cores.is_empty() {
            argv.push(format!("--cpus={}", node.cpus));
        }
        if self.layout.nodes.iter().all(|other| other.machine == node.machine) {
            argv.push("--single-machine".into());
        }
        argv.extend(node.rack.iter().map(|rack| format!("--rack={rack}")));
        argv.extend(node.link_bits_per_s.map(|rate| format!("--link={rate}bit")));
        argv.extend(node.args.iter().cloned());
        Ok(self.named(node.name.clone(), argv))
    }

    fn member(&self, subcommand: &str, role: Role, name: &str) -> Result<Vec<String>> {
        Ok(vec![
            self.layout.exe.display().to_string(),
            subcommand.into(),
            format!("--dir={}", self.layout.dir.join(name).display()),
            format!("--credentials={}", self.keys.issue(role, name, &[])?.display()),
        ])
    }

    fn controller_addresses(&self) -> Vec<String> {
        let ports = self.ports.controllers.iter();
        ports
            .map(|ports| SocketAddr::new(self.layout.controller_ip, ports.nodes).to_string())
            .collect()
    }

    fn named(&self, name: String, argv: Vec<String>) -> (String, Process) {
        let prefix = self.layout.prefixes.get(&name).cloned().unwrap_or_default();
        let node = self.layout.nodes.iter().find(|node| node.name == name);
        let cores = node.map_or(&self.layout.spare_cores, |node| &node.cores).clone();
        let process = Process::new([prefix, argv].concat(), cores, self.layout.log_of(&name));
        (name, process)
    }
}
