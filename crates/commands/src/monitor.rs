//! `MONITOR`: a line for each command that has run.
//!
//! No request waits for a monitor. Lines are short, monitors are few, and one that falls behind is closed.

use crate::arguments::{Args, Keyword};
use crate::outcome::{Outcome, SYNTAX, error};
use crate::request::Request;
use crate::session::Session;
use crate::table::Command;
use scatterback_protocol::Addr;
use scatterback_protocol::machine::ClientId;

pub const MONITORS_MAX: usize = 8;
pub const TOO_MANY: &str = "ERR too many clients are running MONITOR";
/// A monitor that has left so much unread is closed.
pub const UNREAD_BYTES_MAX: usize = 4 << 20;
/// So is one for which a single turn has made so much, since making lines takes time.
pub const TURN_BYTES_MAX: usize = 1 << 20;
const WORDS_MAX: usize = 32;
const WORD_BYTES_MAX: usize = 256;

#[derive(Default)]
pub struct Monitors(pub Vec<Monitor>);

pub struct Monitor {
    pub client: ClientId,
    /// The name of the links that it does not want to see, by which a proxy knows its own.
    except: Option<Box<[u8]>>,
    /// Those of this turn. The port hands them over.
    pub lines: Vec<u8>,
}

pub fn monitor(request: &mut Request) -> Outcome {
    let except = match request.args[1..] {
        [] => None,
        [word, name] if Keyword::new(word).as_str() == "except" => Some(name.into()),
        _ => return Err(SYNTAX),
    };
    let (monitors, client) = (&mut request.shared.monitors, request.session.origin.client);
    monitors.remove(client);
    if monitors.0.len() >= MONITORS_MAX {
        return Err(error(TOO_MANY));
    }
    monitors.0.push(Monitor {
        client,
        except,
        lines: Vec::new(),
    });
    request.reply.ok();
    Ok(())
}

impl Monitors {
    pub fn has(&self, client: ClientId) -> bool {
        self.0.iter().any(|it| it.client == client)
    }

    pub fn remove(&mut self, client: ClientId) {
        self.0.retain(|it| it.client != client);
    }

    pub fn note(&mut self, command: &Command, args: Args, sender: &Session, wall_ms: u64) {
        let mut text = None;
        for monitor in &mut self.0 {
            let is_wanted = monitor.except.as_ref() != Some(&sender.name) || !sender.is_ordered;
            if is_wanted && monitor.lines.len() <= TURN_BYTES_MAX {
                let make = || line(command, args, sender.origin.addr, wall_ms * 1000);
                monitor.lines.extend(&*text.get_or_insert_with(make));
            }
        }
    }
}

/// A whole reply, in Redis's format. It is empty for the commands that Redis does not show either.
pub fn line(command: &Command, args: Args, sender: Option<Addr>, wall_us: u64) -> Vec<u8> {
    if matches!(
        command.name().as_str(),
        "acl" | "config" | "latency" | "monitor" | "slowlog"
    ) {
        return Vec::new();
    }
    let (seconds, micros) = (wall_us / 1_000_000, wall_us % 1_000_000);
    let sender = sender.map_or("unix".into(), |it| it.to_string());
    let mut line = format!("+{seconds}.{micros:06} [0 {sender}]").into_bytes();
    for word in crate::wrapped::shown(args, WORDS_MAX, WORD_BYTES_MAX) {
        line.extend(b" \"");
        for &byte in &*word {
            match byte {
                b' '..=b'~' if byte != b'"' && byte != b'\\' => line.push(byte),
                _ => line.extend(byte.escape_ascii()),
            }
        }
        line.push(b'"');
    }
    line.extend(b"\r\n");
    line
}
