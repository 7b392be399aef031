//! What a session waits for before it runs its next command.

use super::Session;
use crate::clients::Client;
use crate::left_behind::Scope;
use crate::output::Output;
use crate::pause::PULSE;
use crate::request::Origin;
use scatterback_client::Error;
use tokio::task::spawn_local;
use tokio::time::timeout;

impl Session {
    /// Waits until memory is no longer short, or this client holds little of it.
    pub(super) async fn await_memory(&self, held: impl Fn(&Client) -> usize) {
        let must_wait = || self.proxy.clients.must_wait(held(&self.client));
        while must_wait() && !self.client.ending.is_set() {
            tokio::select! {
                () = self.proxy.clients.await_relief() => {}
                () = self.pipeline.output.until(|_| !must_wait()) => {}
                () = self.client.ending.wait() => {}
            }
        }
    }

    /// Fails if the client gives up meanwhile.
    pub(super) async fn await_turn(&self) -> Result<(), Error> {
        self.await_output(Output::is_all_answered).await;
        match self.client.has_given_up.is_set() {
            true => Err(Error::NoEffect("its client has hung up".into())),
            false => Ok(()),
        }
    }

    /// The wait takes a place among the replies, so that a hang-up is judged as in any other. That ends it,
    /// since others then wait for this client.
    pub(super) async fn await_head_start(&mut self) -> Result<(), Error> {
        let (pipeline, pulses) = (
            self.pipeline.clone(),
            std::mem::take(&mut self.pulses_to_wait),
        );
        let place = pipeline.output.reserve_for_wait();
        spawn_local(async move {
            for _ in 0..pulses {
                let _ = timeout(PULSE, pipeline.has_client_left.wait()).await;
            }
            pipeline.output.fill(place, &[]);
        });
        self.await_turn().await
    }

    /// For a command that runs alone. It also waits for the writes of clients that have hung up.
    pub(super) async fn await_turn_to_write(
        &self,
        scopes: &[Scope],
        origin: Origin,
    ) -> Result<(), Error> {
        self.await_turn().await?;
        match self.pipeline.submit_wait(scopes, origin.arrived) {
            Some(end) => self.await_turn().await.and_then(|()| end.replace(Ok(()))),
            None => Ok(()),
        }
    }
}
