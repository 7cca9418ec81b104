//! What one tenant can make the catalog hold.

use super::*;
use tidewater_model::api::{Submit, TenantChange};

#[test]
fn long_descriptions_stop_at_the_tenants_part_of_the_catalog_and_go_when_their_jobs_end() {
    let rig = Rig::start(LONG_LEASE);
    rig.join("first", 1).unwrap();
    rig.client.add_tenant("mallory", &TenantChange::default()).unwrap();
    let token = rig.client.new_token("mallory").unwrap();
    let mallory = Client::new(&Config { token, ..rig.config.clone() }).unwrap();
    let mallory = mallory.with_patience(DEADLINE);
    let launch = Launch { args: vec!["x".repeat(250_000)], ..rig.launch(1) };
    let prepared = mallory.prepare(&launch, &mut |_| ()).unwrap();
    let submit = |key: u32| mallory.submit(&Submit { key: key.to_string(), ..prepared.clone() });

    let admitted = Vec::from_iter((0..600).map_while(|key| submit(key).ok()));
    assert!((500..600).contains(&admitted.len()), "{}", admitted.len());
    assert!(submit(600).unwrap_err().to_string().contains("of the catalog"));
    assert_eq!(submit(0).unwrap().id, admitted[0].id);
    rig.client.start(&launch).unwrap();

    admitted[..2].iter().for_each(|job| rig.cancel(job.id));
    submit(600).unwrap();
}
