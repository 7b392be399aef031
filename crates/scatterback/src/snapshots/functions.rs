//! The cluster's libraries of functions, in snapshots and restores.

use super::loader::Loaded;
use anyhow::{Context, anyhow};
use scatterback_client::{Client, Command, Error, Reply};
use scatterback_commands::families::functions::measure;
use scatterback_protocol::functions::FUNCTIONS_BYTES_MAX;
use scatterback_rdb::functions;

/// All of them, as a file has them.
pub async fn save(client: &Client) -> anyhow::Result<Vec<u8>> {
    let payload = match ask_any(client, Command::keyless("FUNCTION").arg("DUMP")).await {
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

pub async fn load(client: &Client, code: &[u8], replaces: bool) -> anyhow::Result<Loaded> {
    let words = replaces
        .then_some(&b"REPLACE"[..])
        .into_iter()
        .chain([code]);
    match ask_any(
        client,
        words.fold(Command::keyless("FUNCTION").arg("LOAD"), Command::arg),
    )
    .await
    {
        Err(Error::Server(why)) if why.starts_with("ERR Library") && why.ends_with("exists") => {
            Ok(Loaded::Existing)
        }
        Err(Error::Server(why)) if why.starts_with("ERR") => {
            Ok(Loaded::Failed(anyhow!(describe(code, &why))))
        }
        Err(why) => Err(anyhow!("cannot load {}", describe(code, &why.to_string()))),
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

/// Tries one node after another. Both commands may be repeated.
async fn ask_any(client: &Client, command: Command) -> Result<Reply, Error> {
    let mut last = Err(Error::NoEffect("the cluster has no nodes".into()));
    for node in client.nodes() {
        last = client.call_node(node, command.clone()).await;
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
