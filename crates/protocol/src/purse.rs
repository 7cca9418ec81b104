//! The part of one tenant's quota that a node has leased.
//!
//! Invariant: [`Purse::leased`] is never less than what the node's threads use, and quota that a
//! thread takes to another node is never spent again here.

use tidewater_model::Amount;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Purse {
    used: Amount,
    spare: Amount,
    /// Of `used`, what restored threads hold, which may be more than the quota had left.
    restored_bytes: u64,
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

    /// A thread no longer uses `amount`. Returns whether the lease has fallen.
    pub fn refund(&mut self, amount: Amount) -> bool {
        let repaid_bytes = amount.bytes.min(self.restored_bytes);
        self.restored_bytes -= repaid_bytes;
        self.used -= amount;
        self.spare += amount - Amount::bytes(repaid_bytes);
        repaid_bytes > 0
    }

    /// So much of what is used goes back to the controller when it is freed, and is not spent again.
    pub fn mark_restored(&mut self, bytes: u64) {
        self.restored_bytes += bytes;
    }

    /// A thread has come with a charge that it was granted elsewhere.
    pub fn bring(&mut self, amount: Amount) {
        self.used += amount;
    }

    /// Someone else accounts for `amount` now.
    pub fn hand_over(&mut self, amount: Amount) {
        self.used -= amount;
        self.restored_bytes = self.restored_bytes.min(self.used.bytes);
    }

    /// Gives up what is unused, and says whether there was any.
    pub fn trim(&mut self) -> bool {
        std::mem::take(&mut self.spare) != Amount::ZERO
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_restored_thread_frees_is_not_spent_again() {
        let mut purse = Purse::default();
        purse.bring(Amount::bytes(50));
        purse.mark_restored(30);
        assert!(purse.refund(Amount::bytes(40)));
        assert_eq!((purse.used().bytes, purse.spare().bytes), (10, 10));
    }
}
