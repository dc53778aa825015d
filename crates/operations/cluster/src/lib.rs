//! Generates the configuration and secrets of a cluster, and runs its nodes as local processes.
//!
//! A [`Topology`] becomes a `Config`, [`provision_directory`] writes it with its secrets, and a
//! [`LocalCluster`] runs it. [`testing::TestCluster`] does all three in a temporary directory.

mod authority;
mod config_file;
mod descriptor;
mod export;
mod files;
mod hosts;
mod local;
mod ports;
mod process;
mod provision;
pub mod testing;
mod topology;

pub use authority::Authority;
pub use config_file::{apply_overrides, write_config};
pub use descriptor::{ClusterDescriptor, DESCRIPTOR_FILE_NAME, NodeDescriptor};
pub use export::{HOSTS_DIRECTORY_NAME, POOLS_DIRECTORY_NAME, export_host_directories};
pub use files::{lock_configuration, write_private_file};
pub use hosts::{list_host_options, parse_host_list};
pub use local::LocalCluster;
pub use ports::{PortAllocator, check_listeners};
pub use process::{Process, ProcessSpec, configure_child};
pub use provision::{generate_token, inherit_settings, provision_directory};
pub use rustix::process::Signal;
pub use topology::{NodeSpec, Topology, build_config};
