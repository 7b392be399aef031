//! `scatterback proxy`

use super::monitor;
use crate::flags::{self, ClientAccess};
use anyhow::{Context, Result, ensure};
use clap::Args;
use scatterback_client::Options;
use scatterback_names::Host;
use scatterback_protocol::Addr;
use scatterback_proxy::kernel::{LinuxProcess, Listener};
use scatterback_proxy::{Access, Common, Config, Proxy, Stats};
use scatterback_runtime::spin::{self, Spin};
use scatterback_runtime::tls::Acceptor;
use scatterback_runtime::{Cores, Live, clock};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket, UnixListener};
use tokio::runtime::{Builder, LocalOptions, LocalRuntime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::{spawn_local, yield_now};

const BACKLOG: u32 = 4096;
/// Beside a longer read, waking up takes little time.
const READ_SPIN_MAX: Duration = Duration::from_micros(300);
/// A polling thread's other tasks run between its looks, and should not wait for a system call at each.
const GIVE_WAY_INTERVAL: Duration = Duration::from_micros(100);
/// By default. Each thread has links of its own to the nodes, which then read smaller batches.
const THREADS_MAX: usize = 4;

#[derive(Args)]
pub struct Flags {
    /// Where to listen for clients [default: 127.0.0.1:6379, unless --unix-socket is given]
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    listen: Option<Addr>,
    /// Listen on a Unix socket at this path
    #[arg(long, value_name = "PATH")]
    unix_socket: Option<PathBuf>,
    /// The client addresses of some nodes. The proxy learns of the others from them
    #[arg(
        long,
        required = true,
        value_delimiter = ',',
        value_name = "HOST:PORT,..."
    )]
    cluster: Vec<Host>,
    /// Writes may span slots, atomically, unless this is `off`
    #[arg(long, value_name = "on|off", num_args = 0..=1, default_missing_value = "on", value_parser = clap::builder::BoolishValueParser::new(), hide_possible_values = true)]
    split_writes: Option<bool>,
    /// How long the proxy retries a command before it answers with an error. The time for which a
    /// command such as BLPOP asks to block does not count
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = timeout)]
    timeout: Duration,
    /// The most clients that may be connected at once. Further ones get an error
    #[arg(long, value_name = "COUNT", default_value = "10000")]
    max_clients: usize,
    /// The most memory for all clients' requests and replies. Beyond it, the client that holds most
    /// is disconnected
    #[arg(long, value_name = "SIZE", default_value = "512MiB", value_parser = flags::buffer_memory)]
    buffer_memory: u64,
    /// How many threads serve clients. Each connection stays with one [default: one for each core, up to 4]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..=64))]
    threads: Option<u8>,
    /// Always sleep between requests. By default, a busy proxy polls for them, unless other programs keep taking its core
    #[arg(long)]
    no_spin: bool,
    #[command(flatten)]
    access: ClientAccess,
    /// Speak TLS on --listen, with the client.pem and client.key in this folder
    #[arg(long, value_name = "DIR")]
    tls_dir: Option<PathBuf>,
    /// Listen beyond loopback, although anyone who can connect can read and change everything
    #[arg(long)]
    allow_unauthenticated: bool,
    #[command(flatten)]
    monitor: monitor::Options,
}

pub fn run(flags: Flags) -> Result<()> {
    scatterback_runtime::raise_file_limit();
    scatterback_runtime::keep_freed_memory();
    scatterback_runtime::take_short_turns();
    scatterback_names::first_addresses(&flags.cluster);
    let (access, seeds) = (flags.access.clone(), flags.cluster.clone());
    let access = Live::of_files("the access to the cluster", access.files(), move || {
        let Options {
            login,
            tls,
            cluster_name,
            ..
        } = access.options()?;
        let tls = tls.map(|it| it.also_named(&seeds));
        anyhow::Ok(Access {
            login,
            tls,
            cluster_name,
        })
    })?;
    let client_tls = flags
        .tls_dir
        .as_deref()
        .map(Acceptor::for_clients)
        .transpose()?;
    let config = Config {
        seeds: flags.cluster.clone(),
        splits_writes: flags.split_writes != Some(false),
        timeout: flags.timeout,
        clients_max: flags.max_clients,
        buffer_bytes_max: flags.buffer_memory as usize,
        access,
        client_tls,
    };
    new_runtime()?.block_on(serve(&flags, config))
}

fn new_runtime() -> std::io::Result<LocalRuntime> {
    (Builder::new_current_thread().enable_all()).build_local(LocalOptions::default())
}

async fn serve(flags: &Flags, config: Config) -> Result<()> {
    let (mut terminate, mut interrupt) = (
        signal(SignalKind::terminate())?,
        signal(SignalKind::interrupt())?,
    );
    let stop = async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    let default = flags
        .unix_socket
        .is_none()
        .then(|| ([127, 0, 0, 1], 6379).into());
    let (kernel, mut listeners) = (LinuxProcess::new()?, Vec::<Arc<dyn Listener>>::new());
    if let Some(addr) = flags.listen.or(default) {
        let is_allowed = config.access.get().login.is_some() || flags.allow_unauthenticated;
        flags::check_exposure(addr, is_allowed, "--user for a cluster with users")?;
        let listener = listen_by_tcp(addr).with_context(|| format!("cannot listen on {addr}"))?;
        listeners.push(Arc::new(kernel.listen_by_tcp(listener)?));
    }
    if let Some(path) = &flags.unix_socket {
        let listener =
            listen_at(path).with_context(|| format!("cannot listen on {}", path.display()))?;
        listeners.push(Arc::new(kernel.listen_locally(listener)?));
    }
    let cores = Cores::of_this_process();
    let threads = flags
        .threads
        .map_or(cores.count.min(THREADS_MAX), usize::from);
    let common = Common::new(config, threads)?;
    let spins = !flags.no_spin && cores.allow_spinning();
    let start = move |thread| {
        let proxy = Proxy::new(common, thread, kernel.for_this_thread()?);
        if spins {
            spawn_local(stay_awake(proxy.clone()));
        }
        std::io::Result::Ok(proxy)
    };
    for thread in 1..threads {
        let (start, (failure, failed)) = (start.clone(), sync_channel(1));
        let help = move || {
            let started =
                new_runtime().and_then(|it| Ok((it.block_on(async { start(thread) })?, it)));
            match started {
                Ok((proxy, runtime)) => {
                    drop(failure);
                    runtime.block_on(proxy.help())
                }
                Err(error) => _ = failure.send(error),
            }
        };
        (std::thread::Builder::new().name(format!("proxy-{thread}"))).spawn(help)?;
        (failed.recv().map_or(Ok(()), Err)).context("cannot start a thread")?;
    }
    let proxy = start(0)?;
    start_monitor(&flags.monitor, proxy.clone())?;
    let ended = proxy.run(listeners, stop).await;
    ended.context("cannot read the cluster's map: see --user, --password-file and --ca-file")
}

/// Keeps the thread polling its sockets in place of sleeping, by the same rule as a node's. It also does so while a read
/// is under way, whose reply and three witnesses' answers could each wake it.
async fn stay_awake(proxy: Rc<Proxy>) {
    let mut spin = Spin::default();
    loop {
        let began = clock::now();
        let until = spin.until(began);
        let poll = async {
            let for_read = || proxy.awaits_read() && clock::now() < began + READ_SPIN_MAX;
            let may_spin_for_read = for_read() && spin::has_core(began);
            let mut gives_way_at = began + GIVE_WAY_INTERVAL;
            while clock::now() < until || may_spin_for_read && for_read() {
                yield_now().await;
                if clock::now() >= gives_way_at {
                    spin::give_way();
                    gives_way_at = clock::now() + GIVE_WAY_INTERVAL;
                }
            }
        };
        tokio::select! {
            biased;
            () = proxy.await_input() => {}
            () = poll => proxy.await_input().await,
        }
        spin.waited(clock::now() - began);
    }
}

fn listen_by_tcp(addr: Addr) -> Result<TcpListener> {
    let socket = if addr.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    // Clients inherit it, so that one whose machine has gone does not keep its seat for ever.
    socket.set_keepalive(true)?;
    socket.bind(addr)?;
    Ok(socket.listen(BACKLOG)?)
}

/// It replaces a socket that an earlier proxy has left behind, and nothing else.
fn listen_at(path: &Path) -> Result<UnixListener> {
    if path
        .symlink_metadata()
        .is_ok_and(|it| it.file_type().is_socket())
    {
        ensure!(
            std::os::unix::net::UnixStream::connect(path).is_err(),
            "another process listens there"
        );
        std::fs::remove_file(path)?;
    }
    Ok(UnixListener::bind(path)?)
}

fn start_monitor(options: &monitor::Options, proxy: Rc<Proxy>) -> Result<()> {
    let (questions, mut asked) = mpsc::channel::<SyncSender<Stats>>(1);
    spawn_local(async move {
        while let Some(answer) = asked.recv().await {
            let _ = answer.try_send(proxy.stats());
        }
    });
    let ask = move |timeout| {
        let (answer, answered) = sync_channel(1);
        questions.try_send(answer).ok()?;
        answered.recv_timeout(timeout).ok()
    };
    options.start_with(ask, None, None)
}

/// Nodes keep receipts for ten minutes, and a write cannot be tried for longer than they do.
fn timeout(text: &str) -> Result<Duration, String> {
    let fits =
        |time: &Duration| (Duration::from_millis(100)..=Duration::from_secs(300)).contains(time);
    let timeout = flags::time(text).ok().filter(fits);
    timeout.ok_or_else(|| "expected a time from 100ms to 5m, such as 30s".into())
}
