//! A quick model of recovery and balancing, to compare ways of keeping slot ranges few. It needs only `rustc -O`.
const S: usize = 16384;
const TOL: f64 = 0.04;
#[derive(Clone, Copy, Default)]
struct Opt {
    neighbours: bool,
    newest: bool,
    home: bool,
    strict: bool,
    displaced_first: bool,
    tidy: bool,
    guard: bool,
    adopt: bool,
}
struct M {
    o: Opt,
    own: Vec<usize>,
    w: Vec<f64>,
    age: Vec<u64>,
    home: Vec<Option<(usize, u64)>>,
    up: Vec<bool>,
    load: Vec<f64>,
    clock: u64,
    crashes: u64,
    moved: f64,
    rng: u64,
    heirs: usize,
}
impl M {
    fn rand(&mut self) -> usize {
        self.rng ^= self.rng << 13;
        self.rng ^= self.rng >> 7;
        self.rng ^= self.rng << 17;
        (self.rng >> 16) as usize
    }
    fn ups(&self) -> Vec<usize> {
        (0..self.up.len()).filter(|&n| self.up[n]).collect()
    }
    fn fair(&self) -> f64 {
        self.load.iter().sum::<f64>() / self.ups().len() as f64
    }
    fn ranges(&self) -> usize {
        self.own.chunk_by(|a, b| a == b).count()
    }
    fn give(&mut self, slots: &[usize], to: usize) {
        self.clock += 1;
        for &s in slots {
            self.load[self.own[s]] -= self.w[s];
            self.load[to] += self.w[s];
            self.own[s] = to;
            self.age[s] = self.clock;
            if self.home[s].is_some_and(|h| h.0 == to) {
                self.home[s] = None
            }
        }
    }
    fn mv(&mut self, slots: &[usize], to: usize) {
        self.moved += slots.iter().map(|&s| self.w[s]).sum::<f64>();
        self.give(slots, to)
    }
    fn of(&self, n: usize) -> Vec<usize> {
        (0..S).filter(|&s| self.own[s] == n).collect()
    }
    fn beside(&self, r: &[usize]) -> [Option<usize>; 2] {
        [r[0].checked_sub(1).map(|s| self.own[s]), self.own.get(r[r.len() - 1] + 1).copied()]
    }
    fn crash(&mut self, n: usize) {
        self.up[n] = false;
        self.crashes += 1;
        let (slots, now) = (self.of(n), self.crashes);
        for h in &mut self.home {
            if h.is_some_and(|h| h.1 + 10 < now) {
                *h = None
            }
        }
        for &s in &slots {
            self.home[s].get_or_insert((n, now));
        }
        let mut c = self.ups();
        c.sort_by(|&a, &b| self.load[a].total_cmp(&self.load[b]));
        let (mut left, mut at) = (self.load[n], 0);
        for k in (1..=self.heirs).rev() {
            let (share, start, mut t) = (left / k as f64, at, 0.0);
            while at < slots.len() && (at == start || k == 1 || t + self.w[slots[at]] / 2.0 < share) {
                t += self.w[slots[at]];
                at += 1
            }
            left -= t;
            if at == start {
                break;
            }
            let part = &slots[start..at];
            let near: Vec<usize> =
                part.chunk_by(|a, b| a + 1 == *b).flat_map(|r| self.beside(r)).flatten().collect();
            let pick = if self.o.neighbours {
                (0..c.len())
                    .min_by_key(|&i| usize::MAX - near.iter().filter(|&&x| x == c[i]).count())
                    .unwrap()
            } else {
                0
            };
            let to = c.remove(pick);
            self.give(part, to);
        }
    }
    fn round(&mut self) -> bool {
        let (fair, ups) = (self.fair(), self.ups());
        let tol = fair * TOL;
        let mut busy = vec![false; self.up.len()];
        let mut donors = ups.clone();
        donors.sort_by(|&a, &b| self.load[b].total_cmp(&self.load[a]));
        let mut held = vec![vec![]; self.up.len()];
        (0..S).for_each(|s| held[self.own[s]].push(s));
        let mut moves = 0;
        if self.o.home {
            for &d in &donors {
                let mut homes: Vec<usize> = held[d]
                    .iter()
                    .filter_map(|&s| self.home[s])
                    .map(|h| h.0)
                    .filter(|&h| self.up[h])
                    .collect();
                homes.dedup();
                for t in homes {
                    let mut most = if self.o.strict {
                        (fair + tol - self.load[t]).min(self.load[d] - fair + tol)
                    } else if self.o.guard && !held[t].iter().any(|&s| self.home[s].is_some()) {
                        fair * 1.08 - self.load[t]
                    } else {
                        f64::MAX
                    };
                    let slots: Vec<usize> = held[d]
                        .iter()
                        .copied()
                        .filter(|&s| self.home[s].is_some_and(|h| h.0 == t))
                        .take_while(|&s| {
                            most -= self.w[s];
                            most >= 0.0
                        })
                        .collect();
                    if self.o.guard && self.load[t] >= fair * 1.5 {
                        continue;
                    }
                    if slots.is_empty() {
                        if self.o.guard && !busy[d] && !busy[t] {
                            for &s in &held[d] {
                                if self.home[s].is_some_and(|h| h.0 == t) {
                                    self.home[s] = None
                                }
                            }
                        }
                        continue;
                    }
                    if busy[d] || busy[t] || moves >= 16 {
                        continue;
                    }
                    self.mv(&slots, t);
                    busy[d] = true;
                    busy[t] = true;
                    moves += 1;
                }
            }
        }
        if moves > 0 {
            return true;
        }
        for &d in &donors {
            let ex = self.load[d] - fair;
            if busy[d] || ex <= 0.0 || moves >= 16 {
                continue;
            }
            let Some(&t) = ups
                .iter()
                .filter(|&&t| !busy[t] && t != d)
                .min_by(|&&a, &&b| self.load[a].total_cmp(&self.load[b]))
            else {
                continue;
            };
            let lack = fair - self.load[t];
            if lack <= 0.0 || ex <= tol && lack <= tol {
                continue;
            }
            let (wanted, most) = (ex.min(lack).max(tol / 2.0), (ex + lack) * 0.75);
            let o = self.o;
            let mut runs: Vec<&[usize]> = held[d]
                .chunk_by(|&a, &b| {
                    a + 1 == b
                        && (!o.newest || self.age[a] == self.age[b])
                        && (!o.displaced_first || self.home[a].is_some() == self.home[b].is_some())
                })
                .collect();
            runs.sort_by_key(|r| {
                (
                    o.displaced_first && self.home[r[0]].is_none(),
                    if o.newest { u64::MAX - self.age[r[0]] } else { 0 },
                    2 - self.beside(r).iter().filter(|&&x| x == Some(t)).count(),
                    r.len(),
                )
            });
            let (mut taken, mut slots) = (0.0, vec![]);
            for r in runs {
                let mut r2 = r.to_vec();
                let b = self.beside(r);
                if b[0] != Some(t) && b[1] == Some(t) {
                    r2.reverse()
                }
                let before = slots.len();
                for s in r2 {
                    let w = self.w[s];
                    if !(taken > 0.0 && taken + w / 2.0 > wanted) && taken + w <= most {
                        taken += w;
                        slots.push(s)
                    } else if slots.len() > before {
                        break;
                    }
                }
                if taken >= wanted * 0.875 {
                    break;
                }
            }
            if taken >= tol / 8.0 {
                self.mv(&slots, t);
                busy[d] = true;
                busy[t] = true;
                moves += 1
            }
        }
        if moves == 0 && self.o.tidy {
            for &d in &donors {
                let mut runs: Vec<&[usize]> = held[d].chunk_by(|a, b| a + 1 == *b).collect();
                runs.sort_by_key(|r| r.len());
                for r in runs {
                    let w: f64 = r.iter().map(|&s| self.w[s]).sum();
                    let t = self
                        .beside(r)
                        .into_iter()
                        .flatten()
                        .find(|&t| !busy[t] && self.load[t] + w <= fair + tol);
                    if let Some(t) = t.filter(|_| !busy[d] && self.load[d] - w >= fair - tol) {
                        self.mv(r, t);
                        busy[d] = true;
                        busy[t] = true;
                        moves += 1
                    }
                }
            }
        }
        moves > 0
    }
    fn adopt(&mut self) {
        let (new, absent) =
            (self.up.len() - 1, self.home.iter().flatten().map(|h| h.0).find(|&h| !self.up[h]));
        if self.o.adopt {
            for h in self.home.iter_mut().flatten() {
                if Some(h.0) == absent {
                    h.0 = new
                }
            }
        }
    }
    fn settle(&mut self) {
        let mut n = 0;
        while self.round() {
            n += 1;
            assert!(n < 100_000)
        }
    }
}
fn run(o: Opt, n: usize, crashes: usize, skew: bool, story: &str, seed: u64) -> [f64; 3] {
    let mut m = M {
        o,
        own: (0..S).map(|s| s * n / S).collect(),
        w: vec![1.0; S],
        age: vec![0; S],
        home: vec![None; S],
        up: vec![true; n],
        load: vec![0.0; n],
        clock: 0,
        crashes: 0,
        moved: 0.0,
        rng: seed.wrapping_mul(0x9e3779b97f4a7c15) | 1,
        heirs: if n > 100 { 8 } else { 4 },
    };
    for s in 0..S {
        let u = (m.rand() % 10_000 + 1) as f64 / 10_000.0;
        m.w[s] = if skew { u.powf(-0.7).min(20.0) * (1.0 + (s / 2048 % 2) as f64) } else { 0.9 + u / 5.0 };
        m.load[m.own[s]] += m.w[s]
    }
    m.settle();
    m.moved = 0.0;
    for _ in 0..crashes {
        let ups = m.ups();
        let v = ups[m.rand() % n];
        if story == "added first" {
            m.up.push(true);
            m.load.push(0.0);
            m.adopt();
            m.settle();
            m.crash(v);
            m.settle();
            continue;
        }
        m.crash(v);
        if story == "late" || story == "replaced" {
            m.settle()
        }
        if story == "replaced" {
            m.up.push(true);
            m.load.push(0.0);
            m.adopt()
        } else {
            m.up[v] = true
        }
        if story == "forgetful" && m.rand() % 10 == 0 {
            m.home.fill(None)
        }
        if story == "hasty" || story == "forgetful" {
            for _ in 0..m.rand() % 6 {
                m.round();
            }
        } else {
            m.settle()
        }
    }
    m.settle();
    let fair = m.fair();
    [
        m.ranges() as f64,
        m.moved / fair / crashes as f64,
        m.ups().iter().map(|&n| (m.load[n] / fair - 1.0).abs() * 100.0).fold(0.0, f64::max),
    ]
}
fn main() {
    let d = Opt::default();
    let h = Opt { home: true, displaced_first: true, ..d };
    let opts = [
        ("before", d),
        ("neighbours", Opt { neighbours: true, ..d }),
        ("newest", Opt { newest: true, ..d }),
        ("tidy", Opt { tidy: true, ..d }),
        ("neigh+tidy", Opt { neighbours: true, tidy: true, ..d }),
        ("home only", Opt { home: true, ..d }),
        ("home", h),
        ("home strict", Opt { strict: true, ..h }),
        ("home+tidy", Opt { tidy: true, ..h }),
        ("chosen", Opt { guard: true, adopt: true, ..h }),
        ("chosen, any first", Opt { guard: true, adopt: true, displaced_first: false, ..h }),
        ("chosen+tidy", Opt { guard: true, adopt: true, tidy: true, ..h }),
    ];
    let opts: Vec<_> = opts
        .into_iter()
        .filter(|(name, _)| name.starts_with(&std::env::args().nth(1).unwrap_or_default()))
        .collect();
    println!(
        "ranges/shares moved a crash/% uneven, mean of 3 seeds: 16x50, 16x500, 400x200; even, then skewed"
    );
    for story in ["prompt", "hasty", "late", "replaced", "added first", "forgetful"] {
        println!("{story}");
        std::thread::scope(|scope| {
            let rows: Vec<_> = opts
                .iter()
                .map(|&(name, o)| {
                    scope.spawn(move || {
                        let mut row = format!("  {name:12}");
                        for skew in [false, true] {
                            for (n, c) in [(16, 50), (16, 500), (400, 200)] {
                                let r: Vec<_> = (1..=3).map(|seed| run(o, n, c, skew, story, seed)).collect();
                                let mean = |i: usize| r.iter().map(|x| x[i]).sum::<f64>() / 3.0;
                                row += &format!(" | {:5.0} {:4.2} {:4.1}", mean(0), mean(1), mean(2));
                            }
                        }
                        row
                    })
                })
                .collect();
            rows.into_iter().for_each(|row| println!("{}", row.join().unwrap()));
        });
    }
}
