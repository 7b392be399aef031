//! `LCS`: the longest common subsequence of two strings.

use crate::arguments::{Keyword, integer};
use crate::call::Call;
use crate::outcome::{Outcome, SYNTAX, Stop, error};
use scatterback_keyspace::string;

/// What a cell of the table costs, in bytes copied.
const CELL_WORK: usize = 16;

#[derive(Default)]
struct Options {
    length_only: bool,
    positions: bool,
    run_length_min: i64,
    with_run_length: bool,
}

/// Bytes that both strings have in a row, from these positions on.
struct Run {
    starts: [usize; 2],
    length: usize,
}

pub fn lcs(call: &mut Call) -> Outcome {
    let mut read = |key| match string::get(&mut call.keys, key) {
        Err(Stop::Error(_)) => Err(error("ERR The specified keys must contain string values")),
        value => Ok(value?.map_or(&[][..], |value| value.bytes)),
    };
    let (one, other) = (read(call.args[1])?, read(call.args[2])?);
    let options = parse_options(call)?;
    call.keys
        .charge((one.len() + 1) * (other.len() + 1) * CELL_WORK)?;
    call.keys
        .set_aside((one.len() + 1) * (other.len() + 1) * size_of::<u32>())?;
    let mut runs = common_runs(one, other);
    let length: usize = runs.iter().map(|run| run.length).sum();
    if options.length_only {
        call.reply.integer(length);
    } else if options.positions {
        runs.retain(|run| run.length as i64 >= options.run_length_min);
        call.reply.map(2);
        call.reply.field("matches").array(runs.len());
        for run in runs {
            call.reply.array(2 + usize::from(options.with_run_length));
            for start in run.starts {
                call.reply.array(2);
                call.reply.integer(start);
                call.reply.integer(start + run.length - 1);
            }
            if options.with_run_length {
                call.reply.integer(run.length);
            }
        }
        call.reply.field("len").integer(length);
    } else {
        let parts: Vec<_> = runs
            .iter()
            .rev()
            .map(|run| &one[run.starts[0]..][..run.length])
            .collect();
        call.reply.bulk(parts.concat());
    }
    Ok(())
}

fn parse_options(call: &Call) -> Outcome<Options> {
    let (mut options, mut args) = (Options::default(), call.args[3..].iter());
    while let Some(word) = args.next() {
        match Keyword::new(word).as_str() {
            "len" => options.length_only = true,
            "idx" => options.positions = true,
            "withmatchlen" => options.with_run_length = true,
            "minmatchlen" => options.run_length_min = integer(args.next().ok_or(SYNTAX)?)?,
            _ => return Err(SYNTAX),
        }
    }
    if options.length_only && options.positions {
        return Err(error(
            "ERR If you want both the length and indexes, please just use IDX.",
        ));
    }
    Ok(options)
}

/// The last run comes first.
fn common_runs(one: &[u8], other: &[u8]) -> Vec<Run> {
    // For each two prefixes, the length of their longest common subsequence.
    let cell = |row: usize, column: usize| row * (other.len() + 1) + column;
    let mut best = vec![0u32; cell(one.len() + 1, 0)];
    for (row, column) in
        (0..one.len()).flat_map(|row| (0..other.len()).map(move |column| (row, column)))
    {
        best[cell(row + 1, column + 1)] = if one[row] == other[column] {
            best[cell(row, column)] + 1
        } else {
            best[cell(row, column + 1)].max(best[cell(row + 1, column)])
        };
    }
    let (mut runs, mut row, mut column) = (Vec::<Run>::new(), one.len(), other.len());
    while row > 0 && column > 0 {
        if one[row - 1] == other[column - 1] {
            let longer = runs
                .pop_if(|run| run.starts == [row, column])
                .map_or(1, |run| run.length + 1);
            (row, column) = (row - 1, column - 1);
            runs.push(Run {
                starts: [row, column],
                length: longer,
            });
        } else if best[cell(row - 1, column)] > best[cell(row, column - 1)] {
            row -= 1;
        } else {
            column -= 1;
        }
    }
    runs
}
