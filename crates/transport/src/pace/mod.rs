//! Storm control: keeps links full of bulk without letting a queue form in front of them.
//!
//! Each direction of a stream that has bytes to send is given a *rate*, and the kernel spaces its
//! packets to match. No thread has to wake on time for a link to stay full or for its queue to stay
//! empty, which matters on machines whose every core is busy.
//!
//! ```text
//! sender                                        receiver
//!   │── Ask: my link would give this flow 400 ────▶│  divides its link among all who ask
//!   │◀───────────── Grant: mine would give it 250 ─│
//!   │ sends at 250, and offers the rest to others  │
//! ```
//!
//! Each end offers a flow what it would get if the other end were no limit, and the flow takes the
//! lesser. A few exchanges reach the fair division in which no link is left idle that anyone could
//! use. Rates are in bytes a second on the wire, headers included.

mod appetite;
mod ledger;
mod meter;
mod pacer;
mod probe;
mod share;
mod socket;
mod valve;

pub use appetite::Appetite;
pub use ledger::{FlowId, Ledger, Settlement, Signal};
pub use pacer::FILL;
pub use probe::measure_link;

pub(crate) use meter::Meter;
pub(crate) use pacer::{Pacer, Pacing};
pub(crate) use socket::{LowWater, set_pacing_rate, transferred_bytes};
pub(crate) use valve::Valve;
