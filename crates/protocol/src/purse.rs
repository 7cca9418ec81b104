//! The part of one tenant's quota that a node has leased.
//!
//! Invariant: [`Purse::leased`] is never less than what the node's threads use, and quota that a
//! thread takes to another node is never spent again here.

use tidewater_model::Amount;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Purse {
    used: Amount,
    spare: Amount,
}

impl Purse {
    pub fn leased(&self) -> Amount {
        self.used + self.spare
    }

    pub fn used(&self) -> Amount {
        self.used
    }

    pub fn spare(&self) -> Amount {
        self.spare
    }

    pub fn deposit(&mut self, granted: Amount) {
        self.spare += granted;
    }

    /// Spends `amount`, or says how much is lacking.
    pub fn spend(&mut self, amount: Amount) -> Result<(), Amount> {
        if !amount.fits_in(self.spare) {
            return Err(amount - self.spare);
        }
        self.spare -= amount;
        self.used += amount;
        Ok(())
    }

    /// `amount` is no longer used, and may be spent again.
    pub fn refund(&mut self, amount: Amount) {
        self.used -= amount;
        self.spare += amount;
    }

    /// A thread has come with a charge that it was granted elsewhere.
    pub fn bring(&mut self, amount: Amount) {
        self.used += amount;
    }

    /// Someone else accounts for `amount` now, or it goes back to the controller.
    pub fn hand_over(&mut self, amount: Amount) {
        self.used -= amount;
    }

    /// Gives up what is unused, and says whether there was any.
    pub fn trim(&mut self) -> bool {
        std::mem::take(&mut self.spare) != Amount::ZERO
    }
}
