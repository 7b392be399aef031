//! A copy must expire nothing by itself: it lags, so it may not have heard of a renewal yet. Each deadline is
//! therefore *held*, by adding 127,000 years, and the source's expiries arrive as deletions. That needs
//! nothing of the target, and lasts however long the tool is away.

use super::store::{Store, items};
use anyhow::{anyhow, ensure};
use scatterback_client::{Command, Reply};
use scatterback_commands::scratch::Scratch;
use scatterback_rdb::{self as rdb, Value};
use scatterback_resp::frames;

/// Twice this is still exact in Lua.
const HOLD_MS: u64 = 4_000_000_000_000_000;
const KEYS_PER_REQUEST: usize = 64;

/// Deadlines keep their order, so `GT` and `LT` decide as at the source.
pub fn hold(at_ms: u64) -> u64 {
    match at_ms {
        ..HOLD_MS => at_ms + HOLD_MS,
        _ => at_ms.max(2 * HOLD_MS),
    }
}

/// Fails for a deadline that would come back as another.
pub fn hold_exactly(at_ms: u64) -> anyhow::Result<u64> {
    ensure!(
        released(hold(at_ms)) == at_ms,
        "a copy cannot keep a deadline between the years 128,000 and 255,000. \
        Change or remove it at the source, and run the same command"
    );
    Ok(hold(at_ms))
}

/// The true deadline of a held one.
fn released(at_ms: u64) -> u64 {
    let is_held = (HOLD_MS..2 * HOLD_MS).contains(&at_ms);
    at_ms - u64::from(is_held) * HOLD_MS
}

/// If the key exists, shows its deadline and its value, with all deadlines true again.
pub fn visit_released(
    scratch: &mut Scratch,
    key: &[u8],
    visit: impl FnOnce(Option<u64>, Value) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut ask = |name: &[u8]| scratch.run(&[name, key]).map_err(|it| anyhow!(it));
    let (payload, deadline) = (ask(b"DUMP")?, ask(b"PEXPIRETIME")?);
    let Some(payload) = frames::string(&payload) else {
        return Ok(());
    };
    let mut value = rdb::restore(payload, &mut { usize::MAX })?;
    if let Value::ExpiringHash(fields) = &mut value {
        fields.iter_mut().for_each(|it| it.2 = it.2.map(released));
    }
    let deadline = frames::integer(&deadline).and_then(|it| it.try_into().ok());
    visit(deadline.map(released), value)
}

/// Gives these keys of one slot, and their fields, their true deadlines. It may be repeated, and leaves alone
/// any deadline that an application has set meanwhile.
pub async fn release(store: &Store, keys: Vec<Vec<u8>>) -> anyhow::Result<()> {
    let mut left = Vec::from_iter(keys.into_iter().map(|key| (key, b"0".to_vec())));
    while !left.is_empty() {
        let some = left.split_off(left.len().saturating_sub(KEYS_PER_REQUEST));
        let script = Command::write("EVAL", include_str!("release.lua"));
        let script = script.routed_by(&some[0].0).number(some.len() as i64);
        let words = some
            .iter()
            .map(|it| &it.0)
            .chain(some.iter().map(|it| &it.1));
        let script = words.fold(script, Command::arg).number(HOLD_MS as i64);
        let cursors = items(store.call(script).await?).into_iter();
        let cursors = Vec::from_iter(cursors.filter_map(Reply::into_bytes));
        ensure!(
            cursors.len() == some.len(),
            "a script's reply has an unknown form"
        );
        let keys = some.into_iter().map(|it| it.0);
        left.extend(keys.zip(cursors).filter(|it| it.1 != b"0"));
    }
    Ok(())
}
