//! Distributes a value over columns.

use std::collections::HashMap;
use std::io;

use serde::Serialize;
use serde::ser::{self, Impossible};

use super::column::{ColumnWriter, RecentTimestamps, compress_block};
use super::template::split_text;
use super::{Directory, Error, KEY, Step, Table, Tree, VALUE};

struct Encoder {
    tree: Tree<ColumnWriter>,
    timestamps: RecentTimestamps,
    templates: Vec<String>,
    template_indexes: HashMap<String, u64>,
}

/// Serializes the value at one node.
struct NodeEncoder<'a> {
    encoder: &'a mut Encoder,
    node: usize,
    /// The elements of a tuple that have been serialized.
    element_count: usize,
}

type Unsupported = Impossible<(), Error>;

/// Encodes `value`.
pub fn encode_value(value: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut encoder = Encoder {
        tree: Tree::new(ColumnWriter::default()),
        timestamps: RecentTimestamps::default(),
        // A missing column reads as template 0.
        templates: vec![String::new()],
        template_indexes: HashMap::new(),
    };
    let root = NodeEncoder::new(&mut encoder, 0);
    value.serialize(root).map_err(io::Error::other)?;
    let (mut columns, mut blocks) = (Vec::new(), Vec::new());
    for node in encoder.tree.0 {
        if !node.column.is_empty() {
            let (predictor, block) = node.column.compress_column()?;
            columns.push((node.path, predictor));
            blocks.push(block);
        }
    }
    let templates = encoder.templates;
    let directory = postcard::to_vec(&Directory { columns, templates });
    let directory = compress_block(&directory.map_err(io::Error::other)?)?;
    postcard::to_vec(&Table { directory, blocks }).map_err(io::Error::other)
}

impl<'a> NodeEncoder<'a> {
    fn new(encoder: &'a mut Encoder, node: usize) -> Self {
        Self {
            encoder,
            node,
            element_count: 0,
        }
    }

    fn enter_child(&mut self, step: Step) -> NodeEncoder<'_> {
        let tree = &mut self.encoder.tree;
        let node = tree.intern_child(self.node, step, |_| ColumnWriter::default());
        NodeEncoder::new(self.encoder, node)
    }

    fn write_value(&mut self, value: u64) {
        let column = &mut self.encoder.tree.0[self.node].column;
        column.write_value(value, &mut self.encoder.timestamps);
    }

    fn write_length(mut self, length: Option<usize>) -> Result<Self, Error> {
        let length = length.ok_or_else(|| Error("a collection has no length".into()))?;
        self.write_value(length as u64);
        Ok(self)
    }
}

macro_rules! serialize_integers {
    ($($method:ident($type:ty),)*) => {$(
        fn $method(mut self, value: $type) -> Result<(), Error> {
            self.write_value(value as u64);
            Ok(())
        }
    )*};
}

macro_rules! reject_types {
    ($($method:ident($($type:ty),*) -> $output:ty,)*) => {$(
        fn $method(self, $(_: $type),*) -> Result<$output, Error> {
            Err(Error(concat!(stringify!($method), " is not supported").into()))
        }
    )*};
}

impl ser::Serializer for NodeEncoder<'_> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeMap = Self;
    type SerializeStruct = Self;
    type SerializeTupleStruct = Unsupported;
    type SerializeTupleVariant = Unsupported;
    type SerializeStructVariant = Unsupported;

    serialize_integers! {
        serialize_bool(bool),
        serialize_u8(u8), serialize_u16(u16), serialize_u32(u32), serialize_u64(u64),
        serialize_i8(i8), serialize_i16(i16), serialize_i32(i32), serialize_i64(i64),
    }

    reject_types! {
        serialize_f32(f32) -> (),
        serialize_f64(f64) -> (),
        serialize_char(char) -> (),
        serialize_bytes(&[u8]) -> (),
        serialize_unit() -> (),
        serialize_unit_struct(&str) -> (),
        serialize_tuple_struct(&str, usize) -> Unsupported,
        serialize_tuple_variant(&str, u32, &str, usize) -> Unsupported,
        serialize_struct_variant(&str, u32, &str, usize) -> Unsupported,
    }

    fn serialize_str(mut self, text: &str) -> Result<(), Error> {
        let (template, numbers) = split_text(text);
        let templates = &mut self.encoder.templates;
        let entry = self.encoder.template_indexes.entry(template);
        let template_index = *entry.or_insert_with_key(|template| {
            templates.push(template.clone());
            templates.len() as u64 - 1
        });
        self.write_value(template_index);
        for (index, number) in numbers.into_iter().enumerate() {
            self.enter_child(Step::Index(index)).write_value(number);
        }
        Ok(())
    }

    fn serialize_none(self) -> Result<(), Error> {
        self.serialize_bool(false)
    }

    fn serialize_some<T: Serialize + ?Sized>(mut self, value: &T) -> Result<(), Error> {
        self.write_value(1);
        value.serialize(self.enter_child(VALUE))
    }

    fn serialize_unit_variant(self, _: &str, index: u32, _: &str) -> Result<(), Error> {
        self.serialize_u32(index)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(
        self,
        _: &str,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        mut self,
        _: &str,
        index: u32,
        variant: &'static str,
        value: &T,
    ) -> Result<(), Error> {
        self.write_value(index.into());
        value.serialize(self.enter_child(Step::Name(variant)))
    }

    fn serialize_seq(self, length: Option<usize>) -> Result<Self, Error> {
        self.write_length(length)
    }

    fn serialize_map(self, length: Option<usize>) -> Result<Self, Error> {
        self.write_length(length)
    }

    fn serialize_tuple(self, _: usize) -> Result<Self, Error> {
        Ok(self)
    }

    fn serialize_struct(self, _: &str, _: usize) -> Result<Self, Error> {
        Ok(self)
    }
}

/// Implements one of serde's traits for compound values, none of which has an end marker here.
macro_rules! implement_compound {
    ($name:ident { $($methods:tt)* }) => {
        impl ser::$name for NodeEncoder<'_> {
            type Ok = ();
            type Error = Error;

            $($methods)*

            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    };
}

implement_compound!(SerializeSeq {
    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        value.serialize(self.enter_child(VALUE))
    }
});

implement_compound!(SerializeTuple {
    fn serialize_element<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.element_count += 1;
        value.serialize(self.enter_child(Step::Index(self.element_count - 1)))
    }
});

implement_compound!(SerializeMap {
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Error> {
        key.serialize(self.enter_child(KEY))
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        value.serialize(self.enter_child(VALUE))
    }
});

implement_compound!(SerializeStruct {
    fn serialize_field<T: Serialize + ?Sized>(
        &mut self,
        name: &'static str,
        value: &T,
    ) -> Result<(), Error> {
        value.serialize(self.enter_child(Step::Name(name)))
    }
});
