# Noticing a silent machine by its pulse

## The problem

A machine that hangs, loses power or loses its link froze its keys for 385 ms, of which 365 ms were detection. Lowering the failure timeout was no answer. The serving thread answers pings, and at 56 ms scripts of 160 ms caused 126 false deaths in three minutes.
And over TCP, one lost segment is 200 ms of silence.

## The design

Each process has a thread that only exchanges datagrams with a few partners, every 10 ms ([the code](../crates/protocol/src/pulse)). A node reports a partner to all coordinators after three missed pulses, and again after five.
The active coordinator uses those 20 ms to ask the node itself and five witnesses. It declares the node dead if two partners agree, the node has not answered, and most witnesses have ([the code](../crates/coordinator/src/membership/pulses.rs)).
