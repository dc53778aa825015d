//! Rebuilds a value from columns.

use std::collections::HashMap;
use std::io;

use serde::de::value::U64Deserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};

use super::column::{ColumnReader, RecentTimestamps};
use super::template::PLACEHOLDER;
use super::{Error, KEY, Step, Tree, VALUE, parse_table};

struct Decoder {
    tree: Tree<Option<ColumnReader>>,
    /// The columns that are not in `tree` yet, by path.
    columns: HashMap<String, ColumnReader>,
    timestamps: RecentTimestamps,
    templates: Vec<String>,
}

/// Deserializes the value at one node.
struct NodeDecoder<'a> {
    decoder: &'a mut Decoder,
    node: usize,
}

/// The elements of a compound value, each at its step below `parent`. For a map they are the keys.
struct Elements<'a, I> {
    parent: NodeDecoder<'a>,
    steps: I,
}

/// The selected variant of an enumeration.
struct Variant<'a> {
    index: u64,
    contents: NodeDecoder<'a>,
}

/// Decodes the result of [`super::encode_value`].
pub fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let (directory, blocks) = parse_table(bytes)?;
    let mut columns = HashMap::new();
    for ((path, predictor), block) in directory.columns.into_iter().zip(blocks) {
        columns.insert(path, ColumnReader::new(predictor, &block)?);
    }
    let decoder = &mut Decoder {
        tree: Tree::new(columns.remove("")),
        columns,
        timestamps: RecentTimestamps::default(),
        templates: directory.templates,
    };
    T::deserialize(NodeDecoder { decoder, node: 0 }).map_err(io::Error::other)
}

impl<'a> NodeDecoder<'a> {
    fn enter_child(&mut self, step: Step) -> NodeDecoder<'_> {
        let decoder = &mut *self.decoder;
        let take_column = |path: &str| decoder.columns.remove(path);
        let node = decoder.tree.intern_child(self.node, step, take_column);
        NodeDecoder { decoder, node }
    }

    fn read_value(&mut self) -> Result<u64, Error> {
        let column = self.decoder.tree.0[self.node].column.as_mut();
        column.map_or(Ok(0), |column| {
            column.read_value(&mut self.decoder.timestamps)
        })
    }

    fn into_elements<I>(self, steps: I) -> Elements<'a, I> {
        Elements {
            parent: self,
            steps,
        }
    }
}

macro_rules! deserialize_integers {
    ($visit:ident($type:ty): $($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.read_value()? as $type)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for NodeDecoder<'_> {
    type Error = Error;

    deserialize_integers!(visit_u64(u64): deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64);
    deserialize_integers!(visit_i64(i64): deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64);

    serde::forward_to_deserialize_any! {
        f32 f64 char str bytes byte_buf unit unit_struct tuple_struct identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        let path = &self.decoder.tree.0[self.node].path;
        Err(Error(format!("the type of {path} is not supported")))
    }

    fn deserialize_bool<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.read_value()? != 0)
    }

    fn deserialize_string<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        let template_index = self.read_value()?;
        let template = self.decoder.templates.get(template_index as usize).cloned();
        let template = template.ok_or_else(|| Error(format!("no template {template_index}")))?;
        let mut literals = template.split(PLACEHOLDER);
        let mut text = literals.next().unwrap_or_default().to_owned();
        for (index, literal) in literals.enumerate() {
            text += &self
                .enter_child(Step::Index(index))
                .read_value()?
                .to_string();
            text += literal;
        }
        visitor.visit_str(&text)
    }

    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        match self.read_value()? {
            0 => visitor.visit_none(),
            _ => visitor.visit_some(self.enter_child(VALUE)),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        let steps = (0..self.read_value()?).map(|_| VALUE);
        visitor.visit_seq(self.into_elements(steps))
    }

    fn deserialize_map<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        let steps = (0..self.read_value()?).map(|_| KEY);
        visitor.visit_map(self.into_elements(steps))
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.into_elements((0..length).map(Step::Index)))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.into_elements(fields.iter().copied().map(Step::Name)))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        mut self,
        name: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = self.read_value()?;
        let variant = variants.get(index as usize);
        let variant = variant.ok_or_else(|| Error(format!("{name} has no variant {index}")))?;
        let contents = self.enter_child(Step::Name(variant));
        visitor.visit_enum(Variant { index, contents })
    }
}

impl<'de, I: Iterator<Item = Step>> de::SeqAccess<'de> for Elements<'_, I> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let step = self.steps.next();
        step.map(|step| seed.deserialize(self.parent.enter_child(step)))
            .transpose()
    }

    fn size_hint(&self) -> Option<usize> {
        self.steps.size_hint().1
    }
}

impl<'de, I: Iterator<Item = Step>> de::MapAccess<'de> for Elements<'_, I> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.parent.enter_child(VALUE))
    }
}

impl<'de, 'a> de::EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = NodeDecoder<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), Error> {
        Ok((
            seed.deserialize(U64Deserializer::<Error>::new(self.index))?,
            self.contents,
        ))
    }
}

impl<'de> de::VariantAccess<'de> for NodeDecoder<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_any(self, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_any(self, visitor)
    }
}
