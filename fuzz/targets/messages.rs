//! No bytes make the decoder of peers' messages panic, and what it accepts survives a round trip.
#![no_main]

use scatterback_protocol::message::{Message, decode, encode};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(message) = decode::<Message>(bytes) {
        assert_eq!(decode::<Message>(&encode(&message)).unwrap(), message);
    }
});
