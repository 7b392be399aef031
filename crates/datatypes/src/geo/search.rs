//! `GEOSEARCH`, and the older commands that are special cases of it.

use super::earth::{Area, Place, Shape};
use super::{PRINTING_WORK, parse_place, parse_unit, reply_with_distance, reply_with_place};
use crate::arguments::{Args, Keyword, excerpt, integer, parse_integer};
use crate::call::Call;
use crate::collections::{self, End};
use crate::outcome::{Outcome, SYNTAX, error, error_from};
use crate::score::parse_double;
use crate::view::View;
use scatterback_keyspace::collection::Type;
use scatterback_keyspace::sorted_set::{Cut, Score, SortedSet, with_items};

/// What measuring a member's distance and sorting it by that costs, in bytes copied.
const MEMBER_WORK: usize = 384;
const CORNER_WORK: usize = 16;
/// With `ANY`, at least so many members are read at a time.
const ANY_STEP: u64 = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Form {
    /// The centre and the radius come first. It says whether `STORE` is allowed.
    Radius(bool),
    /// The same around a member.
    RadiusOfMember(bool),
    Search,
    SearchAndStore,
}

#[derive(Clone, Copy)]
enum Centre {
    Member(Place),
    Given(Place),
}

#[derive(Default)]
struct Search<'a> {
    centre: Option<Centre>,
    shape: Option<Shape>,
    /// In metres.
    unit: f64,
    /// The front is the nearest.
    from: Option<End>,
    count: Option<u64>,
    takes_any: bool,
    with_distance: bool,
    with_score: bool,
    with_place: bool,
    destination: Option<&'a [u8]>,
    stores_distance: bool,
}

struct Found<'log> {
    name: &'log [u8],
    score: f64,
    metres: f64,
}

pub fn geosearch(call: &mut Call) -> Outcome {
    run(call, Form::Search)
}

pub fn geosearchstore(call: &mut Call) -> Outcome {
    run(call, Form::SearchAndStore)
}

pub fn georadius(call: &mut Call) -> Outcome {
    run(call, Form::Radius(true))
}

pub fn georadius_ro(call: &mut Call) -> Outcome {
    run(call, Form::Radius(false))
}

pub fn georadiusbymember(call: &mut Call) -> Outcome {
    run(call, Form::RadiusOfMember(true))
}

pub fn georadiusbymember_ro(call: &mut Call) -> Outcome {
    run(call, Form::RadiusOfMember(false))
}

fn run(call: &mut Call, form: Form) -> Outcome {
    let (args, keys) = (call.args, &mut call.keys);
    let source = 1 + usize::from(form == Form::SearchAndStore);
    let set = SortedSet::open(keys, args[source])?;
    let mut search = Search {
        destination: (source > 1).then_some(args[1]),
        ..Search::default()
    };
    let mut options = search.parse_start(keys, &set, form, &args[source + 1..])?;
    while !options.is_empty() {
        options = search.parse_option(keys, &set, form, options)?;
    }
    let mut found = match search.take_area(form, args[0])? {
        Some(area) if set.items.exists() => search.find(keys, &set, &area)?,
        _ => Vec::new(),
    };
    search.arrange(&mut found);
    search.answer(call, &found)
}

impl<'a> Search<'a> {
    /// Takes the arguments that have fixed positions, and returns the others.
    fn parse_start<'log>(
        &mut self,
        keys: &mut View<'a, 'log>,
        set: &SortedSet<'a, 'log>,
        form: Form,
        args: Args<'a>,
    ) -> Outcome<Args<'a>> {
        let (centre, rest) = match form {
            Form::Search | Form::SearchAndStore => return Ok(args),
            Form::RadiusOfMember(_) if !set.items.exists() => return Ok(&args[3..]),
            Form::RadiusOfMember(_) => (place_of(keys, set, args[0])?, &args[1..]),
            Form::Radius(_) => (parse_place(keys, args[0], args[1])?, &args[2..]),
        };
        self.centre = Some(Centre::Given(centre));
        self.parse_circle(keys, rest).map(|()| &rest[2..])
    }

    /// Returns the arguments after it.
    fn parse_option<'log>(
        &mut self,
        keys: &mut View<'a, 'log>,
        set: &SortedSet<'a, 'log>,
        form: Form,
        args: Args<'a>,
    ) -> Outcome<Args<'a>> {
        use Centre::{Given, Member};
        let (option, mut rest) = (Keyword::new(args[0]), &args[1..]);
        let mut values = |count: usize| rest.split_off(..count).ok_or(SYNTAX);
        let may_store = matches!(form, Form::Radius(true) | Form::RadiusOfMember(true));
        match (option.as_str(), self.centre, &self.shape) {
            ("withdist", ..) => self.with_distance = true,
            ("withhash", ..) => self.with_score = true,
            ("withcoord", ..) => self.with_place = true,
            ("any", ..) => self.takes_any = true,
            ("asc", ..) => self.from = Some(End::Front),
            ("desc", ..) => self.from = Some(End::Back),
            ("count", ..) => match integer(values(1)?[0])? {
                ..=0 => return Err(error("ERR COUNT must be > 0")),
                count => self.count = Some(count as u64),
            },
            (name @ ("store" | "storedist"), ..) if may_store => {
                (self.destination, self.stores_distance) = (Some(values(1)?[0]), name != "store");
            }
            ("storedist", ..) if form == Form::SearchAndStore => self.stores_distance = true,
            _ if !matches!(form, Form::Search | Form::SearchAndStore) => return Err(SYNTAX),
            ("bypolygon", None, None | Some(Shape::Polygon(_))) if args.len() > 2 => {
                return self.parse_polygon(keys, &args[1..]);
            }
            (_, _, Some(Shape::Polygon(_))) => return Err(SYNTAX),
            ("frommember", None | Some(Member(_)), _) => {
                self.centre = Some(Member(place_of(keys, set, values(1)?[0])?));
            }
            ("fromlonlat", None | Some(Given(_)), _) => {
                let values = values(2)?;
                self.centre = Some(Given(parse_place(keys, values[0], values[1])?));
            }
            ("byradius", _, None | Some(Shape::Circle { .. })) => {
                self.parse_circle(keys, values(2)?)?
            }
            ("bybox", _, None | Some(Shape::Box { .. })) => self.parse_box(keys, values(3)?)?,
            _ => return Err(SYNTAX),
        }
        Ok(rest)
    }

    fn parse_circle(&mut self, keys: &mut View, args: Args) -> Outcome {
        let radius = parse_double(keys, args[0])?.ok_or(error("ERR need numeric radius"))?;
        if radius < 0.0 {
            return Err(error("ERR radius cannot be negative"));
        }
        self.unit = parse_unit(args[1])?;
        let radius = radius * self.unit;
        self.shape = Some(Shape::Circle { radius });
        Ok(())
    }

    fn parse_box(&mut self, keys: &mut View, args: Args) -> Outcome {
        let width = parse_double(keys, args[0])?.ok_or(error("ERR need numeric width"))?;
        let height = parse_double(keys, args[1])?.ok_or(error("ERR need numeric height"))?;
        if width.min(height) < 0.0 {
            return Err(error("ERR height or width cannot be negative"));
        }
        self.unit = parse_unit(args[2])?;
        let (width, height) = (width * self.unit, height * self.unit);
        self.shape = Some(Shape::Box { width, height });
        Ok(())
    }

    /// Returns the arguments after it.
    fn parse_polygon(&mut self, keys: &mut View, args: Args<'a>) -> Outcome<Args<'a>> {
        let count = parse_integer(args[0]).and_then(|it| i32::try_from(it).ok());
        let count = count.ok_or(error("ERR invalid number of vertices"))?.max(0) as usize;
        let (numbers, rest) = (args[1..].split_at_checked(2 * count).filter(|_| count >= 3))
            .ok_or(error(
                "ERR GEOSEARCH BYPOLYGON must have at least 3 vertices",
            ))?;
        let corners = numbers.chunks(2).map(|it| parse_place(keys, it[0], it[1]));
        (self.shape, self.unit) = (Some(Shape::Polygon(corners.collect::<Outcome<_>>()?)), 1.0);
        Ok(rest)
    }

    /// Checks that the options fit together. There is no area only if there is nothing to search.
    fn take_area(&mut self, form: Form, command: &[u8]) -> Outcome<Option<Area>> {
        let lacks = |options: &str| {
            let command = excerpt(command);
            Err(error_from(format!(
                "ERR exactly one of {options} can be specified for {command}"
            )))
        };
        if self.destination.is_some() && self.extras() > 0 {
            let what = match form {
                Form::SearchAndStore => "GEOSEARCHSTORE",
                _ => "STORE option in GEORADIUS",
            };
            return Err(error_from(format!(
                "ERR {what} is not compatible with WITHDIST, WITHHASH and WITHCOORD options"
            )));
        }
        let area = match (self.centre, self.shape.take()) {
            (Some(Centre::Given(it) | Centre::Member(it)), Some(shape)) => {
                Some(Area::new(it, shape))
            }
            (_, Some(shape @ Shape::Polygon(_))) => Some(Area::new(Place::default(), shape)),
            _ if matches!(form, Form::RadiusOfMember(_)) => None,
            (None, _) => return lacks("FROMMEMBER or FROMLONLAT"),
            (_, None) => return lacks("BYRADIUS, BYBOX and BYPOLYGON"),
        };
        match self.takes_any && self.count.is_none() {
            true => Err(error("ERR the ANY argument requires COUNT argument")),
            false => Ok(area),
        }
    }

    /// The members inside the area, by their scores. With `ANY` it stops once it has enough.
    fn find<'log>(
        &self,
        keys: &mut View<'a, 'log>,
        set: &SortedSet<'a, 'log>,
        area: &Area,
    ) -> Outcome<Vec<Found<'log>>> {
        let enough = self.count.filter(|_| self.takes_any).unwrap_or(u64::MAX);
        let mut found = Vec::new();
        keys.gather(area.scores(), |keys, scores| {
            let [start, end] =
                [scores.start, scores.end].map(|it| set.rank_of_score(keys, Cut::Below(it as f64)));
            let mut ranks = start?..end?;
            while !ranks.is_empty() && (found.len() as u64) < enough {
                let step = End::Front.select(ranks.clone(), 0, enough.max(ANY_STEP));
                ranks.start = step.end;
                for item in set.items.range(keys, step)? {
                    keys.charge(MEMBER_WORK + area.corners() * CORNER_WORK)?;
                    let (name, score) = (item.name, Score::of(item));
                    let metres = area.metres_to(Place::of_score(score));
                    found.extend(metres.map(|metres| Found {
                        name,
                        score,
                        metres,
                    }));
                }
            }
            Ok(())
        })?;
        found.truncate(enough as usize);
        Ok(found)
    }

    /// A count without `ANY` asks for the nearest.
    fn arrange(&self, found: &mut Vec<Found>) {
        let implied = (self.count.is_some() && !self.takes_any).then_some(End::Front);
        let Some(from) = self.from.or(implied) else {
            return;
        };
        let order = |a: &Found, b: &Found| {
            let by_distance = a.metres.total_cmp(&b.metres);
            (if from == End::Front {
                by_distance
            } else {
                by_distance.reverse()
            })
            .then_with(|| a.score.total_cmp(&b.score).then(a.name.cmp(b.name)))
        };
        if let Some(count) = self
            .count
            .map(|it| it as usize)
            .filter(|&it| it < found.len())
        {
            found.select_nth_unstable_by(count, order);
            found.truncate(count);
        }
        found.sort_unstable_by(order);
    }

    fn answer(&self, call: &mut Call<'a, '_>, found: &[Found]) -> Outcome {
        if let Some(key) = self.destination {
            let members = Vec::from_iter(found.iter().map(|it| match self.stores_distance {
                true => (it.name, it.metres / self.unit),
                false => (it.name, it.score),
            }));
            return with_items(&members, |it| {
                collections::store(call, key, Type::SortedSet, it)
            });
        }
        call.reply.array(found.len());
        for member in found {
            if self.extras() > 0 {
                call.keys.charge(2 * self.extras() * PRINTING_WORK)?;
                call.reply.array(1 + self.extras());
            }
            call.reply.bulk(member.name);
            if self.with_distance {
                reply_with_distance(call.reply, member.metres / self.unit);
            }
            if self.with_score {
                call.reply.integer(member.score as i64);
            }
            if self.with_place {
                reply_with_place(call.reply, Place::of_score(member.score));
            }
        }
        Ok(())
    }

    /// How many things the reply tells of each member, besides its name.
    fn extras(&self) -> usize {
        usize::from(self.with_distance)
            + usize::from(self.with_score)
            + usize::from(self.with_place)
    }
}

/// If the key does not exist, nothing will be found around any place.
fn place_of<'a, 'log>(
    keys: &mut View<'a, 'log>,
    set: &SortedSet<'a, 'log>,
    member: &[u8],
) -> Outcome<Place> {
    match set.score(keys, member)? {
        None if set.items.exists() => Err(error_from(format!(
            "ERR member {} does not exist",
            excerpt(member)
        ))),
        score => Ok(score.map(Place::of_score).unwrap_or_default()),
    }
}
