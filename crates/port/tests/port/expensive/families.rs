//! Data for the families whose commands need more than a key of the right type.

use super::grammar::KEYS;

/// A description, the family, and the commands that make it. The group is named `0`.
pub fn data() -> Vec<(&'static str, &'static str, Vec<String>)> {
    let each = |count, line: &dyn Fn(usize) -> String| Vec::from_iter((1..=count).map(line));
    let (key, long) = (KEYS[0], "0".repeat(30_000));
    let group = |count, name: &dyn Fn(usize) -> String| {
        let read = |it| format!("XREADGROUP GROUP 0 {} COUNT 4 STREAMS {key} >", name(it));
        let create = vec![format!("XGROUP CREATE {key} 0 0 MKSTREAM")];
        [
            create,
            each(5 * count, &|it| format!("XADD {key} {it} f v")),
            each(count, &read),
        ]
        .concat()
    };
    let sketches = |batches| {
        let elements = |batch| each(100, &|it| format!("{batch}:{it}")).join(" ");
        each(batches, &|it| {
            format!("PFADD {} {}", KEYS[it % 2], elements(it))
        })
    };
    let places = each(20_000, &|it| {
        format!("GEOADD {key} {} 0.{it} {it}", it % 170)
    });
    vec![
        (
            "hard numbers of pending entries",
            "Consumer groups",
            group(4000, &|_| "1".into()),
        ),
        (
            "many consumers",
            "Consumer groups",
            group(4000, &|it| it.to_string()),
        ),
        (
            "consumers with long names",
            "Consumer groups",
            group(60, &|it| format!("{long}{it}")),
        ),
        (
            "many groups",
            "Consumer groups",
            each(5000, &|it| format!("XGROUP CREATE {key} {it} 0 MKSTREAM")),
        ),
        (
            "hard numbers in sparse sketches",
            "HyperLogLog",
            sketches(30),
        ),
        (
            "hard numbers in dense sketches",
            "HyperLogLog",
            sketches(400),
        ),
        ("hard numbers as places", "Geo", places),
    ]
}
