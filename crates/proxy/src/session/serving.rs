//! A connection's life, from its first request until its last reply has arrived.

use super::{Session, UNAUTHENTICATED_TIMEOUT};
use crate::Proxy;
use crate::commands::connection::Identity;
use crate::commands::pubsub::Subscriptions;
use crate::input::Input;
use crate::kernel::Stream;
use crate::machine::Routes;
use crate::output::Output;
use crate::pipeline::Pipeline;
use futures_util::FutureExt;
use futures_util::future::FusedFuture;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, timeout};

/// For TLS's farewell.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a connection that has ended is checked for replies that have not arrived.
const LINGER_POLL: Duration = Duration::from_millis(20);

/// Returns when the connection has ended. Commands that have begun are still carried out, unless they
/// turn out to be late.
pub async fn serve(proxy: Rc<Proxy>, pipeline: Rc<Pipeline>, stream: Box<dyn Stream>) {
    let linger_max = proxy.cluster.timeout;
    let (reader, mut writer) = tokio::io::split(stream);
    let (seat, output) = (&pipeline.host, &pipeline.host.output);
    let (client, input) = (output.client().clone(), Input::new(reader, &pipeline));
    let mut session = Session {
        input: input.clone(),
        read_bytes: 0,
        bytes_behind_timeout: 0,
        identity: Identity::new(&proxy.cluster, &client),
        transaction: None,
        watch: None,
        subscriptions: Subscriptions::new(&client, &pipeline),
        requests_as_unauthenticated: 0,
        was_polled: None,
        has_come_alone: false,
        authenticate_by: Instant::now() + UNAUTHENTICATED_TIMEOUT,
        proxy: proxy.clone(),
        client: client.clone(),
        pipeline: pipeline.clone(),
    };
    let converse = async {
        {
            let mut reading = pin!(session.read_requests());
            poll_fn(|context| {
                let poll = reading.as_mut().poll(context);
                pipeline.send_gathered();
                poll
            })
            .await;
        }
        // That ends its subscriptions and its watch.
        drop(session);
        pipeline.pass(u64::MAX);
        // A client may read no reply until it has written all of its pipeline.
        let mut hang_up = Box::pin(input.clone().discard().fuse());
        let all_sent = || output.until(Output::is_all_sent);
        tokio::select! {
            biased;
            () = all_sent() => {}
            () = &mut hang_up => all_sent().await,
        }
        Some(hang_up).filter(|it| !it.is_terminated() && !client.killed.is_set())
    };
    let time = || seat.cluster.time();
    let hang_up = tokio::select! {
        biased;
        hang_up = converse => hang_up,
        () = output.write_to(&mut writer, time, |began| pipeline.note_progress(began)) => None,
        () = client.killed.wait() => None,
    };
    pipeline.end_input();
    // The first look may find a sign of life. For the second, the connection has ended.
    let look = || (!output.is_all_answered()).then(|| pipeline.look());
    look();
    let tcp = seat.take_socket().filter(|_| seat.is_tcp);
    look();
    seat.has_hung_up.set();
    client.kill();
    output.discard();
    proxy.hall.await_exit().await;
    let _ = timeout(CLOSE_TIMEOUT, writer.shutdown()).await;
    // A closed socket answers further requests with a reset, and drops the replies that it has not
    // yet sent.
    if let (Some(hang_up), Some(socket)) = (hang_up, tcp) {
        let all_arrived = async {
            while socket.unacknowledged_bytes() > 0 {
                sleep(LINGER_POLL).await;
            }
        };
        tokio::select! {
            () = hang_up => {}
            _ = timeout(linger_max, all_arrived) => {}
        }
    }
}
