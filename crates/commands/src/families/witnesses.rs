//! `CLIENT WITNESS` and `CLIENT CONFIRM`, by which a sender has reads answered before they are confirmed
//! (rule: witnesses-vouch). [`scatterback_protocol::witness`] has the whole exchange.

use crate::arguments::{Args, integer};
use crate::host::Host;
use crate::outcome::{Cause, NO_MAP, Outcome, SYNTAX, Stop, refused};
use crate::request::Request;
use crate::view::Effects;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::message::encode;
use scatterback_protocol::side::Permit;
use scatterback_protocol::witness::{Consent, Names, Ruling, Witness};
use scatterback_protocol::{COPIES, LogId, NodeId, Slot, Time};
use std::time::Duration;

/// A pause goes unseen if it is under a 64th of the time since the master last heard its jurors' clocks.
pub const UNHEARD_MAX: Duration = Duration::from_millis(64);
/// A question may reach its witness this much sooner or later than the reads reach their master. The sender cannot tell
/// that from a pause, so the master itself confirms each read that so short a pause could change.
const LEEWAY: Duration = Duration::from_millis(20);

/// A backup of the head, as its master knows it.
#[derive(Clone, Copy)]
pub struct Juror {
    pub node: NodeId,
    pub incarnation: LogId,
    /// As in [`Consent::clocks`].
    pub clock: (u64, u64),
}

/// What `CLIENT WITNESS` names ahead of some reads.
#[derive(Clone, Copy)]
pub struct Plea {
    pub count: u16,
    log: LogId,
    witnesses: [LogId; COPIES],
}

impl Plea {
    pub fn of(args: Args) -> Option<Plea> {
        let &[name, subcommand, count, log, a, b, c] = args else {
            return None;
        };
        (name.eq_ignore_ascii_case(b"client") && subcommand.eq_ignore_ascii_case(b"witness"))
            .then(|| Plea::parse(count, log, [a, b, c]).ok())?
    }

    fn parse(count: &[u8], log: &[u8], named: [&[u8]; COPIES]) -> Outcome<Plea> {
        let [a, b, c] = named.map(number::<u64>);
        Ok(Plea {
            count: number(count)?,
            log: LogId(number(log)?),
            witnesses: [a?, b?, c?].map(LogId),
        })
    }

    fn names(&self, log: LogId, witnesses: [LogId; COPIES]) -> bool {
        (self.log == log || Mutant::ConsentForAnyLog.is_on())
            && (self.witnesses == witnesses || Mutant::ConsentForAnyWitnesses.is_on())
    }

    /// A side port's consent counts from its permit, since the time may have been corrected after that.
    pub fn consent_by(&self, permit: &Permit, now: Time) -> Option<Consent> {
        let is_right = self.names(permit.log, permit.witnesses.map(|it| it.incarnation));
        (permit.may_consent && is_right).then(|| Consent {
            at: permit.clock.now.0,
            clocks: std::array::from_fn(|it| with_leeway(permit.expected(it, (now, now)))),
        })
    }
}

fn with_leeway((least, most): (u64, u64)) -> (u64, u64) {
    let leeway = LEEWAY.as_nanos() as u64;
    (least.saturating_sub(leeway), most.saturating_add(leeway))
}

/// Whether a read at that time has shown something alive that a pause within the leeway could have ended.
#[inline]
pub fn ends_within_leeway(effects: &Effects, wall_ms: u64) -> bool {
    (effects.first_expiry_ms).is_some_and(|it| it <= wall_ms + LEEWAY.as_millis() as u64)
        && !Mutant::LeewayIgnoresDeadlines.is_on()
}

/// A connection's id is its number, so it gets no other's.
pub fn pass(request: &mut Request) -> Outcome {
    let incarnation = request.host.myself().ok_or(NO_MAP)?.log;
    let secret = request.shared.config.witness_secret;
    let pass = secret.map(|it| encode(&it.pass(incarnation, request.session.id)));
    request.reply.optional(pass.as_deref());
    Ok(())
}

pub fn rule(request: &mut Request, count: &[u8], log: &[u8], named: [&[u8]; COPIES]) -> Outcome {
    let plea = Plea::parse(count, log, named)?;
    let (host, now) = (&mut *request.host, request.clock.now);
    let ruling = match request.shared.may_consent() {
        true => ruling(host, plea, now).unwrap_or(Ruling::Later),
        false => Ruling::Rest,
    };
    if let Ruling::Consent(_) = ruling {
        request.shared.witnessed += u64::from(plea.count);
        request.session.freshness.leave_to_witnesses(plea.count);
        if host.confirmed_at() + UNHEARD_MAX < now {
            host.ask_confirmation(host.next_ticket());
        }
    }
    request.reply.bulk(encode(&ruling));
    Ok(())
}

fn ruling(host: &dyn Host, plea: Plea, now: Time) -> Option<Ruling> {
    let (map, own) = (host.map()?, host.myself()?.log);
    let mut jurors = host.witnesses().filter(|_| host.knows_time())?;
    jurors.sort_unstable_by_key(|it| it.incarnation);
    if plea.names(own, jurors.map(|it| it.incarnation)) {
        let clocks = jurors.map(|it| with_leeway(it.clock));
        return Some(Ruling::Consent(Consent { at: now.0, clocks }));
    }
    let [a, b, c] = jurors.map(|it| {
        Some(Witness {
            incarnation: it.incarnation,
            client_addr: map.alive(it.node, it.incarnation)?.profile.client_addr,
        })
    });
    let witnesses = [a?, b?, c?];
    Some(Ruling::Others(Names {
        log: own,
        witnesses,
    }))
}

/// Says whether all still holds that this log has answered since its consent of that time.
pub fn confirm(request: &mut Request, log: &[u8], at: &[u8]) -> Outcome {
    let (log, at) = (LogId(number(log)?), Time(number(at)?));
    let host = &mut *request.host;
    if host.map().is_none() || host.myself().map(|it| it.log) != Some(log) {
        return Err(refused("TRYAGAIN this node may have been declared dead"));
    }
    if !request.session.freshness.confirm_beforehand(host) {
        return Err(Stop::Held(Slot::default(), Cause::Unconfirmed));
    }
    // The jurors' answers have shown their clocks.
    if host.knows_time_since().is_none_or(|since| since > at)
        && !Mutant::ConfirmIgnoresCorrection.is_on()
    {
        return Err(refused("TRYAGAIN this node's clock may have been wrong"));
    }
    Mark::ReadConfirmedAfterwards.hit();
    request.reply.ok();
    Ok(())
}

fn number<T: TryFrom<i64>>(text: &[u8]) -> Outcome<T> {
    integer(text)?.try_into().or(Err(SYNTAX))
}
