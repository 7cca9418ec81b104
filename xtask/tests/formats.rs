//! A format's version must rise when the types in it change shape.
//!
//! Postcard names no fields, so old bytes can be read as a new type without an error. This takes a
//! digest of every type that derives `Serialize` in a format's folders, comments aside, and compares
//! it with the one that `formats.txt` records for the format's version. It cannot see a change of
//! meaning, or bytes that are laid out by hand.

use quote::ToTokens;
use std::{fs, path::Path};
use syn::{Attribute, Item, visit_mut::VisitMut};

/// Each version's constant, the file that has it, and where the types are, all under `crates`.
const FORMATS: [(&str, &str, &[&str]); 4] = [
    (
        "WIRE_VERSION",
        "transport/src/lib.rs",
        &["transport", "protocol", "model", "node", "controller", "storage", "worker", "catalog"],
    ),
    (
        "RECORD_VERSION",
        "worker/src/thread/mod.rs",
        &[
            "worker/src/thread",
            "worker/src/space",
            "worker/src/cpu",
            "protocol/src/thread_io",
            "protocol/src/wire/mail.rs",
            "model",
        ],
    ),
    (
        "FORMAT",
        "controller/src/records.rs",
        &[
            "controller",
            "catalog/src/etcd",
            "protocol/src/entry.rs",
            "protocol/src/directory",
            "model",
        ],
    ),
    ("VERSION", "storage/src/sectors.rs", &["storage", "protocol/src/chain.rs", "model"]),
];

/// JSON names its fields, and the rest is never sent.
const IGNORED_FOLDERS: [&str; 4] = ["api", "tests", "benches", "examples"];

#[test]
fn no_format_changes_shape_without_a_new_version() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../crates");
    let mut faults = Vec::new();
    for (constant, file, places) in FORMATS {
        let source = fs::read_to_string(crates.join(file)).unwrap();
        let (_, value) = source.split_once(&format!("const {constant}: u32 = ")).unwrap();
        let name = format!("{file} {constant} {} ", value.split(';').next().unwrap());

        let mut shapes = Vec::new();
        places.iter().for_each(|place| collect(&crates.join(place), &mut shapes));
        shapes.sort();
        let digest = format!("{:016x}", xxhash_rust::xxh3::xxh3_64(shapes.concat().as_bytes()));

        match include_str!("formats.txt").lines().find_map(|line| line.strip_prefix(&name)) {
            Some(recorded) if recorded == digest => {}
            Some(_) => {
                faults.push(format!("a type has changed: raise {constant} in crates/{file}"))
            }
            None => faults.push(format!("add this to xtask/tests/formats.txt: {name}{digest}")),
        }
    }
    assert!(faults.is_empty(), "\n{}\n", faults.join("\n"));
}

fn collect(path: &Path, shapes: &mut Vec<String>) {
    if path.is_dir() {
        let inside = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
        inside
            .filter(|path| !IGNORED_FOLDERS.iter().any(|name| path.ends_with(name)))
            .for_each(|path| collect(&path, shapes));
    } else if path.extension().is_some_and(|it| it == "rs") {
        let mut file = syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap();
        Shapes(shapes).visit_file_mut(&mut file);
    }
}

struct Shapes<'a>(&'a mut Vec<String>);

impl VisitMut for Shapes<'_> {
    fn visit_item_mut(&mut self, item: &mut Item) {
        let is_sent = match item {
            Item::Struct(it) => it.attrs.iter().any(derives_serialize),
            Item::Enum(it) => it.attrs.iter().any(derives_serialize),
            _ => false,
        };
        syn::visit_mut::visit_item_mut(self, item);
        if is_sent {
            self.0.push(item.to_token_stream().to_string().replace([' ', ','], ""));
        }
    }

    fn visit_attributes_mut(&mut self, attributes: &mut Vec<Attribute>) {
        attributes.retain(|attribute| attribute.path().is_ident("serde"));
    }

    fn visit_visibility_mut(&mut self, visibility: &mut syn::Visibility) {
        *visibility = syn::Visibility::Inherited;
    }
}

fn derives_serialize(attribute: &Attribute) -> bool {
    attribute.path().is_ident("derive")
        && attribute.to_token_stream().to_string().contains("Serialize")
}
