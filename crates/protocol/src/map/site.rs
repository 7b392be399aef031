//! Where a machine stands: in a rack, which may be in a zone.
//!
//! A rack that is named `ZONE/RACK` is in that zone. So whatever knows only of racks stays right.

/// What may fail as a whole, besides a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Domain {
    Rack,
    Zone,
}

/// A machine's rack and zone, by their names or by numbers that stand for those.
#[derive(Clone, Copy, Debug, Default)]
pub struct Site<Name>([Option<Name>; Domain::ALL.len()]);

impl Domain {
    pub const ALL: [Domain; 2] = [Domain::Rack, Domain::Zone];

    pub fn noun(self) -> &'static str {
        match self {
            Domain::Rack => "rack",
            Domain::Zone => "zone",
        }
    }

    /// How bad it is that two machines share one. A zone outweighs all six pairs that a master and
    /// its backups can make in a rack.
    pub fn weight(self) -> usize {
        match self {
            Domain::Rack => 1,
            Domain::Zone => 7,
        }
    }
}

impl<'a> Site<&'a str> {
    pub fn of(rack: Option<&'a str>) -> Self {
        let zone = rack.and_then(|rack| Some(rack.split_once('/')?.0));
        Site([rack, zone.filter(|zone| !zone.is_empty())])
    }
}

impl<Name: Copy + PartialEq> Site<Name> {
    pub fn name(self, domain: Domain) -> Option<Name> {
        self.0[domain as usize]
    }

    pub fn map<Other>(self, mut rename: impl FnMut(Name) -> Other) -> Site<Other> {
        Site(self.0.map(|name| name.map(&mut rename)))
    }

    /// A machine that names none shares it with no other.
    pub fn shares(self, domain: Domain, other: Self) -> bool {
        self.name(domain).is_some() && self.name(domain) == other.name(domain)
    }

    /// How bad it is that both have a part in one segment.
    pub fn crowding(self, other: Self) -> usize {
        let shared = Domain::ALL.into_iter().filter(|&it| self.shares(it, other));
        shared.map(Domain::weight).sum()
    }

    /// The sum of that over all pairs of these.
    pub fn crowding_among(all: &[Self]) -> usize {
        let with_earlier =
            |place: usize| -> usize { all[..place].iter().map(|it| it.crowding(all[place])).sum() };
        (0..all.len()).map(with_earlier).sum()
    }
}
