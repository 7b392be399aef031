//! Stopping the writes at a master of the source.
//!
//! A pause holds its writers, and ends by itself if we die. The *fence* then makes them fail for good, by demanding
//! more replicas than anyone has. Reads, expiry and replication go on.

use crate::copying::{Store, items};
use anyhow::{Context, ensure};
use scatterback_client::{Command, Reply};
use std::net::SocketAddr;
use std::time::Duration;
use tokio::time::timeout;

const SETTING: &str = "min-replicas-to-write";
/// It is added to the setting, which so keeps its own value.
const FENCE: i64 = 1_000_000;
const PAUSE_MS: i64 = 5000;
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Fence<'s>(pub &'s Store, pub SocketAddr);

impl Fence<'_> {
    /// Tries all that a switch needs, to no effect.
    pub async fn check(&self) -> anyhow::Result<()> {
        let info = self.ask(&["INFO", "replication"]).await?.into_bytes();
        ensure!(
            String::from_utf8_lossy(&info.unwrap_or_default()).contains("role:master"),
            "{} is a replica, so its writes cannot be stopped. Run `scatterback follow` with its master as --from",
            self.1
        );
        ensure!(
            self.read("min-replicas-max-lag").await? > 0,
            "the writes at {} cannot be stopped while its min-replicas-max-lag is 0",
            self.1
        );
        self.write(self.read(SETTING).await?).await?;
        self.ask(&["CLIENT", "PAUSE", "0", "WRITE"]).await.map(drop)
    }

    pub async fn pause(&self) -> anyhow::Result<()> {
        let pause = ["CLIENT", "PAUSE", &PAUSE_MS.to_string(), "WRITE"];
        self.ask(&pause).await.map(drop)
    }

    /// Without the right to do this, the pause ends by itself.
    pub async fn unpause(&self) {
        drop(self.ask(&["CLIENT", "UNPAUSE"]).await);
    }

    pub async fn set(&self, is_up: bool) -> anyhow::Result<()> {
        let own = self.read(SETTING).await? % FENCE;
        self.write(own + i64::from(is_up) * FENCE).await
    }

    /// It passes if the setting cannot be read, since our user could then not have changed it.
    pub async fn ensure_down(&self) -> anyhow::Result<()> {
        let value = self.read(SETTING).await.unwrap_or(0);
        ensure!(
            value < FENCE,
            "{} has been switched from, so a cluster may have newer data. To use it again, send it CONFIG SET {SETTING} {}",
            self.1,
            value % FENCE
        );
        Ok(())
    }

    pub async fn time_ms(&self) -> anyhow::Result<u64> {
        let seconds = items(self.ask(&["TIME"]).await?)
            .first()
            .and_then(Reply::as_integer);
        Ok(seconds.context("the source does not tell its time")? as u64 * 1000)
    }

    async fn read(&self, name: &str) -> anyhow::Result<i64> {
        let value = items(self.ask(&["CONFIG", "GET", name]).await?).pop();
        (value.and_then(|it| it.as_integer())).with_context(|| format!("{} has no {name}", self.1))
    }

    async fn write(&self, value: i64) -> anyhow::Result<()> {
        let set = ["CONFIG", "SET", SETTING, &value.to_string()];
        self.ask(&set).await.map(drop)
    }

    async fn ask(&self, words: &[&str]) -> anyhow::Result<Reply> {
        let command = (words[1..].iter()).fold(Command::keyless(words[0]), Command::arg);
        let ask = async { Ok(timeout(PATIENCE, self.0.client.call_node(self.1, command)).await??) };
        let reply: anyhow::Result<Reply> = ask.await;
        reply.with_context(|| format!("{} fails at {}", words.join(" "), self.1))
    }
}
