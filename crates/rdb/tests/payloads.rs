//! `payloads.txt` has what Valkey 9.1 dumps, in hexadecimal, and two hashes of Redis 8.8 with deadlines.
//! That Valkey reads what we dump is
//! shown by the differential test.

use scatterback_rdb::{Blob, Error, Stream, StreamEntry, Value, checksum, dump, restore};

/// Encodings that no current server writes, put together by hand and without their footers.
const OLD_ENCODINGS: &[(&str, &str)] = &[
    (
        "list a 3 -2 300",
        "0a17 17000000 12000000 0400 000161 03f4 02fefe 03c02c01 ff",
    ),
    (
        "list a b",
        "0e020e0e0000000a0000000100000161ff0e0e0000000a0000000100000162ff",
    ),
    ("hash f x", "0908 01 0166 01017800 ff"),
    ("hash f 1", "0d10100000000d000000020000016603f2ff"),
    ("zset a 1.5 b inf", "0302016103312e350162fe"),
    ("zset f 1", "0c10100000000d000000020000016603f2ff"),
];

fn samples() -> Vec<(&'static str, Vec<u8>)> {
    let valkeys = include_str!("payloads.txt")
        .lines()
        .map(|line| line.split_once(" = ").unwrap());
    let old = OLD_ENCODINGS
        .iter()
        .map(|&(text, hex)| (text, with_footer(from_hex(hex))));
    valkeys
        .map(|(text, hex)| (text, from_hex(hex)))
        .chain(old)
        .collect()
}

#[test]
fn every_encoding_is_read() {
    for (expected, payload) in samples() {
        let value = restore(&payload, &mut 10_000);
        assert_eq!(value.as_ref().map(describe).as_deref(), Ok(expected));
    }
}

/// The payload of that test as Redis writes it, where the listpack is a byte longer.
fn padded(payload: &[u8]) -> Vec<u8> {
    let find = |part: &[u8]| {
        payload
            .windows(part.len())
            .position(|it| it == part)
            .unwrap()
    };
    // The listpack follows the stream's id and its own length, and begins with that length again.
    let (pack, size) = (1 + 1 + 17 + 5, find(b"vv\x7f\xff") + 2);
    let length = u32::from_le_bytes(payload[pack..pack + 4].try_into().unwrap()) + 1;
    let lengths = [length.to_be_bytes(), length.to_le_bytes()].concat();
    let (before, after) = (
        &payload[pack + 4..size],
        &payload[size + 2..payload.len() - 10],
    );
    with_footer([&payload[..pack - 4], &lengths, before, b"\0\xff\xff", after].concat())
}

#[test]
fn a_stream_value_of_16378_bytes_is_read_in_both_forms_and_written_as_valkey_does() {
    let fields = vec![
        (b"body".into(), vec![b'v'; 16_378].into()),
        (b"state".into(), b"b".into()),
    ];
    let value = Value::Stream(Stream {
        entries: vec![StreamEntry { id: (1, 1), fields }],
        last_id: (1, 1),
        max_deleted_id: (0, 0),
        entries_added: 1,
        groups: Vec::new(),
    });
    let forms: [(_, &[u8]); 2] = [
        (dump(&value), b"vv\x7f\xff\x81b"),
        (padded(&dump(&value)), b"vv\0\xff\xff\x81b"),
    ];
    for (payload, end) in forms {
        let at = payload.windows(end.len()).position(|it| it == end).unwrap();
        assert!(restore(&payload, &mut 100_000).as_ref() == Ok(&value));
        let mut damaged = payload[..payload.len() - 10].to_vec();
        damaged[at + 3] ^= 1;
        assert_eq!(
            restore(&with_footer(damaged), &mut 100_000).err(),
            Some(Error::Malformed)
        );
    }
}

#[test]
fn a_flipped_bit_or_a_later_version_is_refused() {
    let mut payload = dump(&Value::String(b"abc".into()));
    payload[2] ^= 1;
    assert_eq!(restore(&payload, &mut 100), Err(Error::BadFooter));
    let later = b"\0\x01a\x4f\0";
    let payload = [&later[..], &checksum(later).to_le_bytes()].concat();
    assert_eq!(restore(&payload, &mut 100), Err(Error::BadFooter));
}

#[test]
fn a_small_payload_cannot_claim_much_memory() {
    let compressed_terabyte = with_footer(from_hex("00c3 02 810000010000000000 0061"));
    assert_eq!(
        restore(&compressed_terabyte, &mut 10_000),
        Err(Error::TooLarge)
    );
    let endless_list = with_footer(from_hex("01 81ffffffffffffffff 0161"));
    assert_eq!(restore(&endless_list, &mut 10_000), Err(Error::Truncated));
}

/// The checksum is made to fit, so that the damage reaches the reader.
#[test]
fn damaged_payloads_never_panic_and_what_is_accepted_survives_a_round_trip() {
    let samples = samples();
    let damage = bolero::check!().with_type::<(u8, u8, [(u8, u8, u8); 4])>();
    damage.for_each(|(sample, count, edits)| {
        let payload = &samples[usize::from(*sample) % samples.len()].1;
        let mut body = payload[..payload.len() - 10].to_vec();
        for &(at, how, byte) in &edits[..=usize::from(count % 4)] {
            let at = usize::from(at) % body.len();
            match how % 8 {
                0 => body.insert(at, byte),
                1 if at > 0 => drop(body.remove(at)),
                2..5 => body[at] ^= 1 << (byte % 8),
                _ => body[at] = byte,
            }
        }
        if let Ok(value) = restore(&with_footer(body), &mut 100_000) {
            assert_eq!(restore(&dump(&value), &mut 1_000_000), Ok(value));
        }
    });
}

fn describe(value: &Value) -> String {
    let text = |blob: &Blob| format!(" {}", blob.escape_ascii());
    let all = |blobs: &[Blob]| blobs.iter().map(text).collect::<String>();
    let pairs = |pairs: &[(Blob, Blob)]| {
        pairs
            .iter()
            .map(|(a, b)| text(a) + &text(b))
            .collect::<String>()
    };
    let id = |(ms, seq)| format!(" {ms}-{seq}");
    match value {
        Value::String(bytes) => format!("string{}", text(bytes)),
        Value::List(elements) => format!("list{}", all(elements)),
        Value::Set(members) => format!("set{}", all(members)),
        Value::ExpiringHash(fields) => fields.iter().fold("hash".into(), |text: String, it| {
            let deadline = it.2.map(|at_ms| format!(" until {at_ms}"));
            text + &pairs(&[(it.0.clone(), it.1.clone())]) + &deadline.unwrap_or_default()
        }),
        Value::Hash(fields) => format!("hash{}", pairs(fields)),
        Value::SortedSet(members) => {
            let members = members
                .iter()
                .map(|(member, score)| format!("{} {score}", text(member)));
            format!("zset{}", members.collect::<String>())
        }
        Value::Stream(stream) => {
            let entries: String = stream
                .entries
                .iter()
                .map(|it| id(it.id) + &pairs(&it.fields))
                .collect();
            let (last, deleted) = (id(stream.last_id), id(stream.max_deleted_id));
            format!(
                "stream{entries} to{last} deleted{deleted} added {}",
                stream.entries_added
            )
        }
    }
}

fn with_footer(mut body: Vec<u8>) -> Vec<u8> {
    body.extend([9, 0]);
    body.extend(checksum(&body).to_le_bytes());
    body
}

fn from_hex(hex: &str) -> Vec<u8> {
    let hex = hex.replace(' ', "");
    let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
    (0..hex.len()).step_by(2).map(byte).collect()
}
