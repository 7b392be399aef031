//! The proxy against scripted nodes, on virtual time. Only `real_sockets` meets the machine's own kernel and clock.

mod batches;
mod behind_failures;
mod clocks;
mod confined;
mod doubts;
mod giving_up;
mod goodbyes;
mod known_bugs;
mod late;
mod left_behind;
mod limits;
mod messages;
mod moves;
mod outcomes;
mod overload;
mod proofs;
mod real_sockets;
mod rig;
mod scripts;
mod settings;
mod stopping;
mod threads;
mod waiters;
mod without_keys;
mod yielding;
