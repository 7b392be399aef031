//! The cluster's libraries of functions, in snapshots and restores.

use super::loader::Loaded;
use anyhow::{Context, anyhow};
use scatterback_client::{Client, Command, Error, Reply};
use scatterback_commands::families::functions::measure;
use scatterback_protocol::functions::FUNCTIONS_BYTES_MAX;
use scatterback_rdb::functions;
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::timeout;

/// A node that is silent for so long is passed over.
const DUMP_PATIENCE: Duration = Duration::from_secs(10);

/// All of them, as a file has them.
pub async fn save(client: &Client) -> anyhow::Result<Vec<u8>> {
    let dump = Command::keyless("FUNCTION").arg("DUMP");
    let payload = match ask_any(client, dump, DUMP_PATIENCE).await {
        // While a node of the last release is running, there are none.
        Err(Error::Server(why)) if why.starts_with("ERR unknown command") => return Ok(Vec::new()),
        reply => reply.context("cannot read the functions")?.into_bytes(),
    };
    let payload = payload.context("a node has sent no functions")?;
    let codes = functions::restore(&payload, &mut { usize::MAX })?;
    Ok(functions::records(codes.iter().map(|it| &**it)))
}

/// Adds it to the `bytes` of those before it, or says why no cluster can hold it.
pub fn check(code: &[u8], bytes: &mut usize) -> Result<(), String> {
    let sum = *bytes + measure(code).map_err(|why| describe(code, &why))?;
    if sum > FUNCTIONS_BYTES_MAX {
        return Err(describe(
            code,
            &format!("all together may have {FUNCTIONS_BYTES_MAX} bytes"),
        ));
    }
    *bytes = sum;
    Ok(())
}

/// All are written or none. One library at a time would not do, since a function that has moved between two of
/// them could be lost.
pub async fn replace_all(client: &Client, codes: &BTreeSet<Vec<u8>>) -> anyhow::Result<Loaded> {
    let payload = functions::dump(codes.iter().map(Vec::as_slice));
    let restore = Command::keyless("FUNCTION").arg("RESTORE").arg(payload);
    load(client, restore.arg("REPLACE"), |why| {
        format!("the libraries: {why}")
    })
    .await
}

/// Returns an outcome for each. One that is refused is tried again after any other has been replaced, which may have
/// freed room or the name of a function.
pub async fn replace_those_that_fit(
    client: &Client,
    codes: &BTreeSet<Vec<u8>>,
) -> anyhow::Result<Vec<Loaded>> {
    let (mut left, mut written) = (Vec::from_iter(codes), Vec::new());
    loop {
        let (tried, mut refusals) = (left.len(), Vec::new());
        for code in std::mem::take(&mut left) {
            let command = Command::keyless("FUNCTION").arg("LOAD").arg("REPLACE");
            match load(client, command.arg(&code[..]), |why| describe(code, why)).await? {
                Loaded::Written => written.push(Loaded::Written),
                refusal => {
                    refusals.push(refusal);
                    left.push(code);
                }
            }
        }
        if left.len() == tried {
            written.append(&mut refusals);
            return Ok(written);
        }
    }
}

pub async fn add(client: &Client, code: &[u8]) -> anyhow::Result<Loaded> {
    let command = Command::keyless("FUNCTION").arg("LOAD").arg(code);
    load(client, command, |why| describe(code, why)).await
}

async fn load(
    client: &Client,
    command: Command,
    describe: impl Fn(&str) -> String,
) -> anyhow::Result<Loaded> {
    match ask_any(client, command, super::PATIENCE).await {
        // Its own name may be taken, or that of one of its functions, by another library.
        Err(Error::Server(why)) if why.ends_with("already exists") => Ok(Loaded::Existing),
        Err(Error::Server(why)) if why.starts_with("ERR") => {
            Ok(Loaded::Failed(anyhow!(describe(&why))))
        }
        Err(why) => Err(anyhow!("cannot load {}", describe(&why.to_string()))),
        Ok(_) => Ok(Loaded::Written),
    }
}

fn describe(code: &[u8], why: &str) -> String {
    let first_line = code.split(|&byte| byte == b'\n').next();
    format!(
        "the library {}: {why}",
        super::quoted(first_line.unwrap_or_default())
    )
}

/// Tries one node after another. All these commands may be repeated.
async fn ask_any(client: &Client, command: Command, patience: Duration) -> Result<Reply, Error> {
    let mut last = Err(Error::NoEffect("the cluster has no nodes".into()));
    for node in client.nodes() {
        let answer = timeout(patience, client.call_node(node, command.clone())).await;
        last = answer.unwrap_or_else(|_| Err(Error::Unknown(format!("{node} did not answer"))));
        if last
            .as_ref()
            .err()
            .is_none_or(|it| matches!(it, Error::Server(why) if why.starts_with("ERR")))
        {
            break;
        }
    }
    last
}
