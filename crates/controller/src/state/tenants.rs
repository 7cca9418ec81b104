//! Tenants, their tokens, and what a token may see.

use super::State;
use crate::error::{Error, Result};
use crate::records::{Key, Tenant};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use tidewater_model::api::{DEFAULT_TENANT, TenantChange, TenantInfo};
use tidewater_model::{Amount, TenantId};
use tidewater_sabotage::{Bug, planted};

const WEIGHTS: RangeInclusive<f64> = 1e-3..=1e6;
const LONGEST_NAME_BYTES: usize = 64;

/// All that is kept of a token. Tokens are random and long, so the hash needs no salt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenHash([u8; 32]);

/// Whose jobs a caller can reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    Admin,
    Tenant(TenantId),
}

impl TokenHash {
    pub fn of(token: &str) -> Self {
        Self(blake3::derive_key("tidewater token", token.as_bytes()))
    }
}

impl Scope {
    pub fn tenant(self) -> Option<TenantId> {
        if let Self::Tenant(tenant) = self { Some(tenant) } else { None }
    }

    pub fn covers(self, tenant: TenantId) -> bool {
        self == Self::Admin || self == Self::Tenant(tenant)
    }
}

impl State {
    pub fn scope_of(&self, token: TokenHash) -> Result<Scope> {
        self.tokens.get(&token).map(|&tenant| Scope::Tenant(tenant)).ok_or(Error::UnknownToken)
    }

    /// Adding the very same tenant again is a retry, and succeeds.
    pub fn add_tenant(&mut self, name: &str, change: &TenantChange) -> Result<TenantInfo> {
        let plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        if name.is_empty() || name.len() > LONGEST_NAME_BYTES || !name.chars().all(plain) {
            return Err(Error::Invalid(format!(
                "a tenant's name is 1 to {LONGEST_NAME_BYTES} letters, digits, `-`, `_` or `.`"
            )));
        }
        let (name, tokens) = (name.to_owned(), Vec::new());
        let new = Tenant {
            name,
            weight: 1.0,
            max_threads: None,
            max_memory_bytes: None,
            max_storage_bytes: None,
            tokens,
            stores: Vec::new(),
            removed_arrays: Vec::new(),
        };
        let new = changed(new, change)?;
        if let Ok(id) = self.tenant_named(&new.name) {
            let same = new
                == Tenant {
                    tokens: Vec::new(),
                    removed_arrays: Vec::new(),
                    ..self.tenants[&id].clone()
                };
            return same.then(|| self.tenant_info(id)).ok_or_else(|| {
                let name = &new.name;
                Error::Refused(format!(
                    "tenant {name} already exists; change it with `tidewater tenant set {name}`"
                ))
            });
        }
        self.last_ids.tenant.0 += 1;
        self.writes.put(Key::LastIds, &self.last_ids);
        Ok(self.save_tenant(self.last_ids.tenant, new))
    }

    pub fn change_tenant(&mut self, name: &str, change: &TenantChange) -> Result<TenantInfo> {
        let id = self.tenant_named(name)?;
        let tenant = changed(self.tenants[&id].clone(), change)?;
        self.change_allowed_stores(id, &tenant.stores);
        let theirs = self.jobs.iter().filter(|(_, job)| job.submission.job.tenant == id);
        let running = theirs.filter(|(_, job)| job.history.end.is_none() && !job.history.is_queued);
        for job in Vec::from_iter(running.map(|(id, _)| *id)) {
            // Subtraction stops at zero, so this only ever raises it.
            self.change_history(job, |history| history.ceiling += tenant.quota() - history.ceiling);
        }
        Ok(self.save_tenant(id, tenant))
    }

    pub fn remove_tenant(&mut self, name: &str) -> Result<()> {
        let id = self.tenant_named(name)?;
        let theirs = self.jobs.values().filter(|job| job.submission.job.tenant == id);
        let running = theirs
            .filter(|job| job.history.end.is_none() && job.submission.job.task.is_none())
            .count();
        if running > 0 {
            return Err(Error::Refused(format!(
                "tenant {name} still has {running} jobs; wait for them, or `tidewater cancel` them"
            )));
        }
        self.tenants.remove(&id);
        self.tokens.retain(|_, tenant| *tenant != id);
        self.ledger.remove_tenant(id);
        self.forget_usage(id);
        self.planner.tell(move |planner| planner.remove_tenant(id));
        self.writes.delete(Key::Tenant(id));
        self.writes.delete(Key::LeaseBound(id));
        Ok(())
    }

    pub fn change_tokens(
        &mut self,
        name: &str,
        change: impl FnOnce(&mut Vec<TokenHash>),
    ) -> Result<()> {
        let id = self.tenant_named(name)?;
        let mut tenant = self.tenants[&id].clone();
        change(&mut tenant.tokens);
        self.save_tenant(id, tenant);
        Ok(())
    }

    pub fn tenants(&self, scope: Scope) -> Vec<TenantInfo> {
        let visible = self.tenants.keys().filter(|&&id| scope.covers(id));
        visible.map(|&id| self.tenant_info(id)).collect()
    }

    pub fn tenant_name(&self, id: TenantId) -> String {
        self.tenants.get(&id).map_or_else(|| id.to_string(), |tenant| tenant.name.clone())
    }

    /// The tenant that a caller's job belongs to.
    pub fn tenant_for(&self, scope: Scope, asked: Option<&str>) -> Result<TenantId> {
        let Scope::Tenant(own) = scope else {
            return self.tenant_named(asked.unwrap_or(DEFAULT_TENANT));
        };
        let name = &self.tenants.get(&own).ok_or(Error::UnknownToken)?.name;
        match asked {
            Some(asked) if asked != name => Err(Error::Forbidden(format!(
                "this token is tenant {name}'s, and cannot run jobs as {asked}; leave out --tenant"
            ))),
            _ => Ok(own),
        }
    }

    pub(super) fn install_tenant(&mut self, id: TenantId, tenant: Tenant) {
        self.ledger.set_tenant(id, &tenant.name, tenant.quota());
        let weight = if planted(Bug::IgnoreWeights) { 1.0 } else { tenant.weight };
        self.planner.tell(move |planner| planner.set_tenant(id, weight));
        self.tokens.retain(|_, tenant| *tenant != id);
        self.tokens.extend(tenant.tokens.iter().map(|&token| (token, id)));
        self.tenants.insert(id, tenant);
        self.plan_soon();
    }

    pub(super) fn save_tenant(&mut self, id: TenantId, tenant: Tenant) -> TenantInfo {
        self.writes.put(Key::Tenant(id), &tenant);
        self.install_tenant(id, tenant);
        self.tenant_info(id)
    }

    fn tenant_named(&self, name: &str) -> Result<TenantId> {
        let found = self.tenants.iter().find(|(_, tenant)| tenant.name == name);
        found.map(|(&id, _)| id).ok_or_else(|| {
            Error::NotFound(format!(
                "there is no tenant named {name}; add it with `tidewater tenant add {name}`"
            ))
        })
    }

    fn tenant_info(&self, id: TenantId) -> TenantInfo {
        let Tenant {
            name, weight, max_threads, max_memory_bytes, max_storage_bytes, stores, ..
        } = self.tenants[&id].clone();
        let Amount { threads, bytes: memory_bytes } = self.ledger.held(id);
        TenantInfo {
            name,
            weight,
            max_threads,
            max_memory_bytes,
            max_storage_bytes,
            threads,
            memory_bytes,
            storage_bytes: self.storage_bytes(id),
            stores,
        }
    }
}

fn changed(tenant: Tenant, change: &TenantChange) -> Result<Tenant> {
    let weight = change.weight.unwrap_or(tenant.weight);
    if !WEIGHTS.contains(&weight) {
        let (least, most) = WEIGHTS.into_inner();
        return Err(Error::Invalid(format!("a weight is from {least} to {most}, not {weight}")));
    }
    let limit = |new: Option<u64>, old| new.or(old).filter(|&n| n != TenantChange::UNLIMITED);
    Ok(Tenant {
        weight,
        max_threads: limit(change.max_threads, tenant.max_threads),
        max_memory_bytes: limit(change.max_memory_bytes, tenant.max_memory_bytes),
        max_storage_bytes: limit(change.max_storage_bytes, tenant.max_storage_bytes),
        stores: change.stores.clone().unwrap_or(tenant.stores),
        ..tenant
    })
}
