//! An SVG chart with the run's time along the bottom. All charts share that axis, so they line up.

use crate::trace::{Span, Trace};

const WIDTH: f64 = 1100.0;
const LEFT: f64 = 76.0;
const RIGHT: f64 = 12.0;
const TOP: f64 = 20.0;
const BOTTOM: f64 = 24.0;

pub struct Chart {
    time: Span,
    /// Of the plot alone.
    height: f64,
    marks: String,
}

impl Chart {
    /// Shades the spike.
    pub fn new(trace: &Trace, height: f64) -> Self {
        let mut chart = Self { time: shown_time(trace), height, marks: String::new() };
        if let Some(spike) = trace.spike {
            chart.rect(spike, 0.0, 1.0, "class='spike'");
        }
        let step = round_step(chart.time.seconds() / 10.0);
        for at in (0..).map(|nth| f64::from(nth) * step).take_while(|&at| at <= chart.time.until) {
            let (x, y) = (chart.x(at), TOP + height + 17.0);
            chart.marks += &format!("<text x='{x:.1}' y='{y}' text-anchor='middle'>{at} s</text>");
        }
        chart
    }

    /// Heights here and below are fractions of the plot, from the bottom.
    pub fn rect(&mut self, span: Span, low: f64, high: f64, style: &str) {
        let (x, y) = (self.x(span.from), self.y(high));
        let (width, height) = (self.x(span.until) - x, self.y(low) - y);
        self.marks += &format!(
            "<rect x='{x:.1}' y='{y:.1}' width='{width:.1}' height='{height:.1}' {style}/>"
        );
    }

    pub fn line(&mut self, points: &[(f64, f64)], style: &str) {
        let points = self.points(points.iter());
        self.marks += &format!("<polyline points='{points}' fill='none' {style}/>");
    }

    /// Stacks layers of `(colour, heights)` on `base`, with one height for each of `times`.
    pub fn stack(&mut self, times: &[f64], base: f64, layers: &[(&str, Vec<f64>)]) {
        let mut below: Vec<_> = times.iter().map(|&at| (at, base)).collect();
        for (colour, heights) in layers.iter().filter(|it| it.1.iter().any(|&height| height > 0.0))
        {
            let above: Vec<_> =
                below.iter().zip(heights).map(|(it, up)| (it.0, it.1 + up)).collect();
            let points = self.points(above.iter().chain(below.iter().rev()));
            self.marks += &format!("<polygon points='{points}' fill='{colour}'/>");
            below = above;
        }
    }

    pub fn dot(&mut self, at: f64, height: f64, radius: f64, colour: &str) {
        let (x, y) = (self.x(at), self.y(height));
        self.marks += &format!(
            "<circle cx='{x:.1}' cy='{y:.1}' r='{radius:.1}' fill='{colour}' opacity='.5'/>"
        );
    }

    pub fn label(&mut self, height: f64, text: &str) {
        let (x, y, text) = (LEFT - 8.0, self.y(height) + 4.0, escape(text));
        self.marks += &format!("<text x='{x}' y='{y:.1}' text-anchor='end'>{text}</text>");
    }

    pub fn rule(&mut self, height: f64, text: &str) {
        self.line(&[(self.time.from, height), (self.time.until, height)], "class='rule'");
        self.label(height, text);
    }

    /// Rules a scale from zero to at least `most`, and returns its top.
    pub fn scale(&mut self, most: f64, unit: &str) -> f64 {
        let step = round_step(most.max(1e-3) / 4.0);
        let steps = (most / step).ceil().max(1.0);
        for nth in (0..=steps as u32).map(f64::from) {
            self.rule(nth / steps, &format!("{} {unit}", (nth * step * 1e4).round() / 1e4));
        }
        steps * step
    }

    /// A named moment, with its name to the left or the right.
    pub fn moment(&mut self, at: f64, text: &str, on_left: bool) {
        self.line(&[(at, 0.0), (at, 1.0 + 14.0 / self.height)], "class='moment'");
        let (x, anchor) =
            if on_left { (self.x(at) - 5.0, "end") } else { (self.x(at) + 5.0, "start") };
        let text = escape(text);
        self.marks +=
            &format!("<text class='named' x='{x:.1}' y='14' text-anchor='{anchor}'>{text}</text>");
    }

    pub fn svg(self) -> String {
        format!("<svg viewBox='0 0 {WIDTH} {}'>{}</svg>", TOP + self.height + BOTTOM, self.marks)
    }

    fn points<'a>(&self, points: impl Iterator<Item = &'a (f64, f64)>) -> String {
        points.map(|&(at, height)| format!("{:.1},{:.1} ", self.x(at), self.y(height))).collect()
    }

    fn x(&self, at: f64) -> f64 {
        LEFT + (WIDTH - LEFT - RIGHT) * (at / self.time.until).clamp(0.0, 1.0)
    }

    fn y(&self, height: f64) -> f64 {
        TOP + self.height * (1.0 - height)
    }
}

/// From the start, so that the warm-up shows, to the end of the cycle.
pub fn shown_time(trace: &Trace) -> Span {
    Span { from: 0.0, until: trace.cycle.until.max(1.0) }
}

/// The least of 1, 2 or 5 times a power of ten that is at least `step`.
fn round_step(step: f64) -> f64 {
    let power = 10_f64.powf(step.log10().floor());
    [1.0, 2.0, 5.0].map(|it| it * power).into_iter().find(|&it| it >= step).unwrap_or(10.0 * power)
}

pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
