//! A recovery as an SVG picture: requests served over time, above the phases and the disk floor.

use super::players::Request;
use super::report::Report;
use bytesize::ByteSize;
use std::time::{Duration, Instant};

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 490.0;
const LEFT: f64 = 168.0;
const RIGHT: f64 = WIDTH - 32.0;

/// The tops of the parts, from top to bottom.
const MARKS_Y: f64 = 96.0;
const DOOMED_Y: f64 = 146.0;
const OTHERS_Y: f64 = 284.0;
const PHASES_Y: f64 = 380.0;
const FLOOR_Y: f64 = 412.0;
const AXIS_Y: f64 = 450.0;

/// The room that a mark's label needs.
const LABEL_WIDTH: f64 = 120.0;

/// Columns in each chart.
const COLUMNS: usize = 80;

/// A chart ends at this multiple of the usual rate. The requests that waited are served in a far
/// taller burst.
const RATE_SHOWN_MAX: f64 = 1.4;

/// Requests that waited longer are drawn paler.
const PROMPT: Duration = Duration::from_millis(50);

const INK: &str = "#1f2937";
const FAINT: &str = "#6b7280";
const RULE: &str = "#e5e7eb";
const RED: &str = "#dc2626";
const ORANGE: &str = "#ea7317";
const GREEN: &str = "#15803d";
const BLUE: &str = "#2563eb";

struct Canvas {
    svg: String,
    /// The times at the charts' edges, in milliseconds from the fault.
    from_ms: f64,
    to_ms: f64,
}

pub fn draw(report: &Report, fault: Instant, requests: &[Request]) -> String {
    let last_ms = (report.all_back_ms.max(report.phases.replayed_ms))
        .max(report.phases.declared_ms + report.floor_ms);
    let mut canvas = Canvas {
        svg: String::new(),
        from_ms: -0.2 * last_ms,
        to_ms: 1.4 * last_ms,
    };
    canvas.heading(report);
    canvas.axis();
    let served_ms = |doomed: bool| {
        let served = requests
            .iter()
            .filter(move |request| request.answered && request.doomed == doomed);
        let from_fault = |at: Instant| (at - fault).as_secs_f64() - (fault - at).as_secs_f64();
        served
            .map(|request| {
                (
                    from_fault(request.ended) * 1e3,
                    request.ended - request.due > PROMPT,
                )
            })
            .collect::<Vec<_>>()
    };
    canvas.chart("Its keys", DOOMED_Y, 116.0, ORANGE, &served_ms(true));
    canvas.chart("All other keys", OTHERS_Y, 72.0, BLUE, &served_ms(false));
    canvas.phases(report);
    canvas.mark(0.0, 0.0, RED, "end", "crash", "0 ms");
    // The first is what a client saw. Only the servers can tell the second.
    let answering = report.sample_back_ms;
    let replayed = report.phases.replayed_ms.max(answering);
    let when = |ms: f64| format!("{ms:.0} ms");
    canvas.mark(
        answering,
        0.0,
        GREEN,
        "start",
        "any key answers",
        &when(answering),
    );
    // The last label makes way for the one before it.
    let shift = (canvas.x(answering) + LABEL_WIDTH - canvas.x(replayed)).max(0.0);
    canvas.mark(
        replayed,
        shift,
        INK,
        "start",
        "all in memory",
        &when(replayed),
    );
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{WIDTH}' height='{HEIGHT}' viewBox='0 0 {WIDTH} {HEIGHT}' \
         font-family='-apple-system, Segoe UI, Helvetica, Arial, sans-serif'>\n\
         <rect x='.5' y='.5' width='{}' height='{}' rx='10' fill='#fff' stroke='{RULE}'/>\n{}</svg>\n",
        WIDTH - 1.0,
        HEIGHT - 1.0,
        canvas.svg
    )
}

impl Canvas {
    fn heading(&mut self, report: &Report) {
        self.text(32.0, 42.0, 21, INK, "font-weight='600'", &report.headline());
        let summary = format!(
            "Thousands of cold and absent keys had answered by {:.0} ms. Nothing was lost, and other keys waited {:.0} ms at worst.",
            report.all_back_ms, report.others_worst_wait_ms
        );
        self.text(32.0, 66.0, 13, FAINT, "", &summary);
        self.rect((RIGHT - 150.0, 32.0), (10.0, 10.0), ORANGE, "opacity='.3'");
        self.text(
            RIGHT - 134.0,
            41.0,
            12,
            FAINT,
            "",
            &format!("had waited over {} ms", PROMPT.as_millis()),
        );
    }

    fn axis(&mut self) {
        let steps = (1..7).flat_map(|power| [1.0, 2.0, 5.0].map(|digit| digit * 10f64.powi(power)));
        let step = steps
            .rev()
            .take_while(|step| self.to_ms / step <= 9.0)
            .last()
            .unwrap_or(self.to_ms);
        for tick in (self.from_ms / step).ceil() as i32..=(self.to_ms / step) as i32 {
            let (at_ms, x) = (f64::from(tick) * step, self.x(f64::from(tick) * step));
            self.line((x, DOOMED_Y), (x, AXIS_Y + 4.0), RULE, "");
            self.text(
                x,
                AXIS_Y + 22.0,
                12,
                FAINT,
                "text-anchor='middle'",
                &format!("{} s", at_ms / 1e3),
            );
        }
        self.line((LEFT, AXIS_Y), (RIGHT, AXIS_Y), FAINT, "");
    }

    /// `served_ms` has the time of each answer, and whether it was late.
    fn chart(
        &mut self,
        title: &str,
        top: f64,
        height: f64,
        colour: &str,
        served_ms: &[(f64, bool)],
    ) {
        let column_ms = (self.to_ms - self.from_ms) / COLUMNS as f64;
        let mut counts = [[0.0; 2]; COLUMNS];
        for &(at, late) in served_ms
            .iter()
            .filter(|(at, _)| (self.from_ms..self.to_ms).contains(at))
        {
            counts[(((at - self.from_ms) / column_ms) as usize).min(COLUMNS - 1)]
                [usize::from(late)] += 1.0;
        }
        let last_second = served_ms
            .iter()
            .filter(|(at, _)| (-1e3..0.0).contains(at))
            .count()
            .max(1) as f64;
        let bottom = top + height;
        let y = |rate: f64| bottom - height * rate.min(RATE_SHOWN_MAX) / RATE_SHOWN_MAX;
        let width = (RIGHT - LEFT) / COLUMNS as f64 - 1.5;
        for (column, counts) in counts.into_iter().enumerate() {
            let x = self.x(self.from_ms + column as f64 * column_ms) + 0.75;
            let [prompt, late] = counts.map(|count| count * 1e3 / column_ms / last_second);
            for (from, to, shade) in [(0.0, prompt, ""), (prompt, prompt + late, "opacity='.3'")] {
                if y(from) > y(to) {
                    self.rect((x, y(to)), (width, y(from) - y(to)), colour, shade);
                }
            }
            if prompt + late > 2.0 * RATE_SHOWN_MAX {
                let tip = format!(
                    "M{x:.1} {:.1}h{width:.1}l{:.1} -6z",
                    top - 2.0,
                    -width / 2.0
                );
                self.svg += &format!("<path d='{tip}' fill='{colour}' opacity='.3'/>\n");
            }
        }
        self.line((LEFT, bottom), (RIGHT, bottom), FAINT, "");
        self.text(32.0, y(0.5) - 10.0, 15, colour, "font-weight='600'", title);
        self.text(32.0, y(0.5) + 8.0, 12, FAINT, "", "requests served,");
        self.text(
            32.0,
            y(0.5) + 23.0,
            12,
            FAINT,
            "",
            &format!("usually {:.0}/s", (last_second / 1e2).round() * 1e2),
        );
    }

    fn phases(&mut self, report: &Report) {
        let phases = &report.phases;
        self.text(
            32.0,
            PHASES_Y + 17.0,
            15,
            INK,
            "font-weight='600'",
            "Phases",
        );
        if !self.bar(PHASES_Y, 0.0, phases.declared_ms, "#fecaca", INK, "detect") {
            self.text(
                self.x(0.0) - 6.0,
                PHASES_Y + 16.0,
                12,
                INK,
                "text-anchor='end'",
                "detect",
            );
        }
        let (declared, answering) = (phases.declared_ms, phases.answering_ms);
        self.bar(PHASES_Y, declared, answering, "#bbf7d0", INK, "directories");
        self.bar(
            PHASES_Y,
            answering,
            phases.replayed_ms,
            "#334155",
            "#fff",
            "replay, and answer on demand",
        );
        self.bar(
            PHASES_Y,
            phases.replayed_ms,
            report.three_copies_ms,
            "#e2e8f0",
            INK,
            "make three copies",
        );
        self.text(
            32.0,
            FLOOR_Y + 17.0,
            15,
            INK,
            "font-weight='600'",
            "Disk floor",
        );
        let (disks, rate) = (report.nodes - 1, ByteSize(report.disk_rate).display().si());
        let label = format!("{:.0} ms on {disks} disks of {rate:.0}/s", report.floor_ms);
        let to_ms = phases.declared_ms + report.floor_ms;
        if !self.bar(FLOOR_Y, phases.declared_ms, to_ms, "#cbd5e1", INK, &label) {
            self.text(self.x(to_ms) + 6.0, FLOOR_Y + 16.0, 12, INK, "", &label);
        }
    }

    /// Says whether the label fitted.
    fn bar(
        &mut self,
        top: f64,
        from_ms: f64,
        to_ms: f64,
        fill: &str,
        ink: &str,
        label: &str,
    ) -> bool {
        let (left, right) = (self.x(from_ms), self.x(to_ms).min(RIGHT));
        self.rect(
            (left, top),
            ((right - left - 1.0).max(1.0), 24.0),
            fill,
            "rx='3'",
        );
        let fits = right - left > 6.4 * label.len() as f64;
        if fits {
            self.text(
                (left + right) / 2.0,
                top + 16.0,
                12,
                ink,
                "text-anchor='middle'",
                label,
            );
        }
        fits
    }

    /// A moment, labelled to its left (`end`) or right (`start`). A label that is shifted further
    /// right is joined to its line from below.
    fn mark(&mut self, at_ms: f64, shift: f64, colour: &str, anchor: &str, what: &str, when: &str) {
        let x = self.x(at_ms);
        let (knee, bottom) = (MARKS_Y + 42.0, PHASES_Y - 6.0);
        self.svg += &format!(
            "<path d='M{:.1} {MARKS_Y}V{knee}H{x:.1}V{bottom}' fill='none' stroke='{colour}' \
             stroke-width='1.5' stroke-dasharray='4 3'/>\n",
            x + shift
        );
        let x = x + shift;
        let (x, anchor) = (
            if anchor == "end" { x - 8.0 } else { x + 8.0 },
            format!("text-anchor='{anchor}'"),
        );
        self.text(x, MARKS_Y + 10.0, 13, colour, &anchor, what);
        self.text(
            x,
            MARKS_Y + 32.0,
            20,
            colour,
            &format!("{anchor} font-weight='600'"),
            when,
        );
    }

    fn x(&self, at_ms: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (at_ms - self.from_ms) / (self.to_ms - self.from_ms)
    }

    fn text(&mut self, x: f64, y: f64, size: u32, fill: &str, more: &str, text: &str) {
        self.svg += &format!(
            "<text x='{x:.1}' y='{y:.1}' font-size='{size}' fill='{fill}' {more}>{text}</text>\n"
        );
    }

    fn line(&mut self, (x1, y1): (f64, f64), (x2, y2): (f64, f64), stroke: &str, more: &str) {
        self.svg +=
            &format!("<path d='M{x1:.1} {y1:.1}L{x2:.1} {y2:.1}' stroke='{stroke}' {more}/>\n");
    }

    fn rect(&mut self, (x, y): (f64, f64), (width, height): (f64, f64), fill: &str, more: &str) {
        self.svg += &format!(
            "<rect x='{x:.1}' y='{y:.1}' width='{width:.1}' height='{height:.1}' fill='{fill}' {more}/>\n"
        );
    }
}
