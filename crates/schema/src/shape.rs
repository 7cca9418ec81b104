//! Describes the layout of serialised values.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;

/// Structs and enums, by their paths in Rust.
pub type Types = BTreeMap<String, Shape>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Shape {
    Option(Box<Shape>),
    /// Maps and strings of bytes are sequences too.
    Seq(Box<Shape>),
    Array(usize, Box<Shape>),
    Tuple(Vec<Shape>),
    Struct(Vec<(String, Shape)>),
    Enum(Vec<(String, Shape)>),
    Unit,
    /// A variant that has yet to be traced.
    Unknown,
    /// One of the [`Types`], or else a primitive such as `u32`.
    #[serde(untagged)]
    Name(String),
}

#[derive(Default, Deserialize)]
pub struct Schema {
    pub roots: BTreeMap<String, Shape>,
    pub types: Types,
}

impl Shape {
    pub fn parts(&self) -> Vec<&Self> {
        match self {
            Self::Option(inner) | Self::Seq(inner) => vec![inner],
            Self::Array(len, item) => vec![item; *len],
            Self::Tuple(items) => items.iter().collect(),
            Self::Struct(named) | Self::Enum(named) => named.iter().map(|(_, it)| it).collect(),
            Self::Unit | Self::Unknown | Self::Name(_) => Vec::new(),
        }
    }
}

impl Schema {
    pub fn resolve<'a>(&'a self, shape: &'a Shape) -> &'a Shape {
        match shape {
            Shape::Name(name) => self.types.get(name).map_or(shape, |it| self.resolve(it)),
            _ => shape,
        }
    }

    /// An option is laid out as an enum is.
    pub fn variants<'a>(&'a self, shape: &'a Shape) -> Option<Vec<(&'a str, &'a Shape)>> {
        match self.resolve(shape) {
            Shape::Option(inner) => Some(vec![("None", &Shape::Unit), ("Some", inner)]),
            Shape::Enum(all) => Some(all.iter().map(|(name, it)| (name.as_str(), it)).collect()),
            _ => None,
        }
    }

    /// The length of the value whose bytes are all zero.
    pub fn zero_bytes(&self, shape: &Shape) -> usize {
        match self.resolve(shape) {
            Shape::Name(name) if name == "f32" => 4,
            Shape::Name(name) if name == "f64" => 8,
            Shape::Name(_) | Shape::Option(_) | Shape::Seq(_) => 1,
            Shape::Enum(variants) => 1 + self.zero_bytes(&variants[0].1),
            product => product.parts().into_iter().map(|part| self.zero_bytes(part)).sum(),
        }
    }
}

/// JSON, with a line for each type.
impl fmt::Display for Schema {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lines = |shapes: &Types| {
            let line = |(name, shape)| format!("  {name:?}: {}", serde_json::json!(shape));
            Vec::from_iter(shapes.iter().map(line)).join(",\n")
        };
        let (roots, types) = (lines(&self.roots), lines(&self.types));
        writeln!(f, "{{\"roots\": {{\n{roots}\n}}, \"types\": {{\n{types}\n}}}}")
    }
}
