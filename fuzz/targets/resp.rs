//! Any bytes are understood the same, as requests and as replies, however they are split.
#![no_main]

use scatterback_resp::frames::Scanner;
use scatterback_resp::parser::{Parsed, Parser};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    assert_eq!(requests(bytes, 1), requests(bytes, usize::MAX));
    assert_eq!(first_reply(bytes, 1), first_reply(bytes, usize::MAX));
});

/// The arguments of each request, and whether the bytes after the last are malformed.
fn requests(bytes: &[u8], piece_bytes: usize) -> (Vec<Vec<Vec<u8>>>, bool) {
    let (mut parser, mut input, mut requests) = (Parser::default(), Vec::new(), Vec::new());
    for piece in bytes.chunks(piece_bytes) {
        input.extend_from_slice(piece);
        loop {
            match parser.parse(&mut input) {
                Err(_) => return (requests, true),
                Ok(Parsed::Incomplete) => break,
                Ok(Parsed::Request | Parsed::Oversized) => {
                    let ranges = parser.arguments().iter().cloned();
                    requests.push(ranges.map(|range| input[range].to_vec()).collect());
                    input.drain(..parser.finish());
                }
            }
        }
        input.drain(..parser.take_discarded());
    }
    (requests, false)
}

/// Its length, if it is whole and well formed.
fn first_reply(bytes: &[u8], piece_bytes: usize) -> Option<usize> {
    let (mut scanner, mut arrived) = (Scanner::default(), 0);
    for piece in bytes.chunks(piece_bytes) {
        arrived += piece.len();
        if let Some(length) = scanner.scan(&bytes[..arrived], 1).ok()? {
            return Some(length);
        }
    }
    None
}
