//! `tidewater health`: may a machine be lost now?

use crate::{
    connect, follow,
    show::{self, Format},
};
use anyhow::{Result, ensure};
use std::{thread, time::Duration};
use tidewater_client::Client;
use tidewater_model::api::Health;

const STATUS_AT_RISK: u8 = 1;
const STATUS_LOST: u8 = 2;
const ASK_EVERY: Duration = Duration::from_millis(500);

/// Say whether a machine may be lost now, without losing threads, output, uploads or the catalog
#[derive(clap::Args)]
#[command(after_help = "\
Example: tidewater health --wait && ssh head-2 sudo reboot

The exit status is 0 if one may, 1 if not yet, and 2 if something is lost already.")]
pub struct Args {
    // This holds a script until the copies are whole, which took 14.6 to 16.2 s after a head with
    // 1,280 MiB of results was wiped. It is off so that a plain question gets its answer at once.
    // Turn it on between the steps of a rolling restart. See journal/health.md.
    /// Return only once one may, something is found to be lost, or no wait can help
    #[arg(long)]
    wait: bool,
    // This lets maintenance go on after a loss, which shows for as long as its job is on record.
    // Nothing was measured. It is off so that no script passes over lost data. Turn it on once you
    // have seen to the losses. See journal/health.md.
    /// Show what is lost already, but judge only by what could still be lost
    #[arg(long)]
    accept_losses: bool,
    // This shows whether a rack can be taken down at once. It is off because nodes need not name
    // their racks. Turn it on before work on a rack. See journal/spot-machines-and-racks.md.
    /// Judge whether a whole rack of nodes may be lost, and not only one machine
    #[arg(long)]
    rack: bool,
    #[command(flatten)]
    format: Format,
}

impl Args {
    pub fn run(self) -> Result<u8> {
        let client = connect()?;
        let health = match self.wait {
            true => self.wait_until_settled(&client.with_patience(follow::PATIENCE))?,
            false => client.health()?,
        };
        ensure!(
            !self.rack || health.rack_risks.is_some(),
            "no node that is up declares a rack; start each with --rack NAME"
        );
        match self.format.json {
            true => show::json(&health)?,
            false => show::line(describe(&health))?,
        }
        Ok(self.status(&health))
    }

    fn status(&self, health: &Health) -> u8 {
        let is_safe = if self.rack { health.may_lose_a_rack() } else { health.safe };
        match (health.has_losses() && !self.accept_losses, is_safe) {
            (true, _) => STATUS_LOST,
            (false, false) => STATUS_AT_RISK,
            (false, true) => 0,
        }
    }

    fn wait_until_settled(&self, client: &Client) -> Result<Health> {
        let mut said = None;
        loop {
            let health = client.health()?;
            let is_for_good = (health.single_machine
                && health.threads.at_risk + health.output.at_risk > 0)
                || (self.rack && health.rack_risks.is_none());
            if self.status(&health) != STATUS_AT_RISK || is_for_good {
                return Ok(health);
            }
            let risk = health.parts().iter().find_map(|(_, part)| part.risks.first().cloned());
            let risk = risk.or_else(|| health.rack_risks?.into_iter().next());
            if risk != said {
                risk.iter().for_each(|risk| show::note(format_args!("waiting: {risk}")));
                said = risk;
            }
            thread::sleep(ASK_EVERY);
        }
    }
}

fn describe(health: &Health) -> String {
    let verdict = match (health.safe, health.single_controller) {
        (false, _) if health.single_machine => {
            "The nodes' one machine may not be lost, and with --single-machine no wait changes that. \
 It may be restarted, if it keeps its disk."
        }
        (false, _) => "No machine may be lost yet.",
        (true, false) => "Any one machine may be lost now.",
        (true, true) => {
            "Any one machine may be lost now, except the controller's: it has the only copy of \
             the catalog, the uploads and the output."
        }
    };
    let mut rows = vec![["PART", "TOTAL", "AT RISK", "LOST"].map(String::from)];
    let mut reasons = Vec::new();
    for (name, part) in health.parts() {
        let [total, at_risk, lost] = [part.total, part.at_risk, part.lost].map(|n| n.to_string());
        rows.push([name.into(), total, at_risk, lost]);
        reasons.extend(part.losses.iter().map(|loss| format!("LOST: {loss}")));
        reasons.extend(part.risks.iter().map(|risk| format!("{name}: {risk}")));
    }
    let mut verdicts = vec![verdict.into()];
    if let Some(risks) = &health.rack_risks {
        verdicts.push(match health.may_lose_a_rack() {
            true => "Any one rack of nodes may be lost now.".into(),
            false => "No rack may be lost yet.".into(),
        });
        reasons.extend(risks.iter().map(|risk| format!("racks: {risk}")));
    }
    [verdicts, vec![show::table(rows)], reasons].concat().join("\n")
}
