#![allow(unreachable_patterns)]
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::fmt::Debug;

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default)]
struct Settings {
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<u8>,
}

impl Default for Settings {
    fn default() -> Self {
        Self { limit: Some(3) }
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
enum Unit {
    Mb(u8),
    MB(u8),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(tag = "kind")]
enum Amount {
    Size(Unit),
}

fn send<T: Debug + DeserializeOwned + Serialize>(value: T) {
    let sent = format!("{value:?}");
    match tidewater::spawn(|it: T| format!("{it:?}"), value).and_then(|it| it.join()) {
        Ok(arrived) if arrived != sent => println!("{sent} arrived as {arrived}."),
        _ => {}
    }
}

fn main() {
    tidewater::main(|| {
        send(Settings { limit: None });
        send(Amount::Size(Unit::MB(1)));
    })
}
