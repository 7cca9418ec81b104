//! Tests of whole clusters: real processes of the real binary, with real sockets and folders.
//!
//! They wait for conditions and never for a time. A test that needs etcd, g++, gfortran, Open MPI
//! or a browser has `etcd`, `cpp`, `fortran`, `openmpi` or `chromium` in its name,
//! which is how `cargo xtask test` can leave it out.

mod bad_input;
mod clocks;
mod commands;
mod controllers;
mod dev;
mod disks;
mod examples;
mod fibres;
mod files;
mod fuzz;
mod health;
mod hostile;
mod lazy;
mod leases;
mod mail;
mod memory;
mod methods;
mod moving;
mod mpi;
mod parking;
mod quota;
mod replay;
mod sharing;
mod spawning;
mod stealing;
mod stopping;
mod support;
mod tenants;
mod tutorial;
mod watching;
