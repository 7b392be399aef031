//! Reads lengths, strings and values.

use crate::template::{self, Templates};
use crate::{Blob, DECODING_WORK, Error, Value, bitmap, hash, packed, stream, tag};

/// What an element takes from the budget, beyond its bytes.
const ELEMENT_COST: usize = 64;

pub struct Reader<'v, 'b> {
    rest: &'v [u8],
    budget: &'b mut usize,
    pub(crate) is_of_valkey: bool,
}

/// A length's first byte may instead say that a string has a special encoding.
enum Prefix {
    Length(u64),
    Encoding(u8),
}

impl<'v, 'b> Reader<'v, 'b> {
    /// `budget` is about how many bytes of memory the values may take. It also bounds the time.
    pub fn new(input: &'v [u8], budget: &'b mut usize) -> Reader<'v, 'b> {
        Reader {
            rest: input,
            budget,
            is_of_valkey: false,
        }
    }

    /// What has not been read.
    pub fn rest(&self) -> &'v [u8] {
        self.rest
    }

    pub fn bytes(&mut self, count: usize) -> Result<&'v [u8], Error> {
        self.rest.split_off(..count).ok_or(Error::Truncated)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Error> {
        let (array, rest) = self.rest.split_first_chunk().ok_or(Error::Truncated)?;
        self.rest = rest;
        Ok(*array)
    }

    pub fn byte(&mut self) -> Result<u8, Error> {
        self.array().map(|[byte]| byte)
    }

    pub fn length(&mut self) -> Result<u64, Error> {
        match self.prefix()? {
            Prefix::Length(length) => Ok(length),
            Prefix::Encoding(_) => Err(Error::Malformed),
        }
    }

    pub fn string(&mut self) -> Result<Blob<'v>, Error> {
        match self.prefix()? {
            Prefix::Length(length) => self.element(length as usize),
            Prefix::Encoding(width @ 0..=2) => self.integer(1 << width),
            Prefix::Encoding(3) => {
                let (compressed, length) = (self.length()? as usize, self.length()? as usize);
                let compressed = self.bytes(compressed)?;
                self.spend(length.saturating_add(compressed.len()))?;
                packed::decompress(compressed, length)
                    .map(Blob::Owned)
                    .ok_or(Error::Malformed)
            }
            Prefix::Encoding(_) => Err(Error::Malformed),
        }
    }

    /// A value that was stored after this type byte. No collection but a stream is empty.
    pub fn value(&mut self, tag: u8) -> Result<Value<'v>, Error> {
        self.value_with(tag, &Templates::new())
    }

    pub(crate) fn value_with(
        &mut self,
        tag: u8,
        templates: &Templates<'v>,
    ) -> Result<Value<'v>, Error> {
        let value = match tag {
            tag::STRING => Value::String(self.string()?),
            tag::LIST => Value::List(self.counted(Self::string)?),
            tag::LIST_ZIPLIST => Value::List(self.unpack(packed::ziplist)?),
            tag::LIST_OF_ZIPLISTS => {
                Value::List(flatten(self.counted(|it| it.unpack(packed::ziplist))?))
            }
            tag::LIST_OF_LISTPACKS => Value::List(flatten(self.counted(Self::list_node)?)),
            tag::SET => Value::Set(self.counted(Self::string)?),
            tag::SET_INTSET => Value::Set(self.unpack(packed::intset)?),
            tag::SET_LISTPACK => Value::Set(self.unpack(packed::listpack)?),
            tag::HASH => Value::Hash(self.counted(|it| Ok((it.string()?, it.string()?)))?),
            tag::HASH_ZIPMAP => Value::Hash(pairs(self.unpack(packed::zipmap)?, Ok)?),
            tag::HASH_ZIPLIST => Value::Hash(pairs(self.unpack(packed::ziplist)?, Ok)?),
            tag::HASH_LISTPACK => Value::Hash(pairs(self.unpack(packed::listpack)?, Ok)?),
            tag::SORTED_SET => {
                Value::SortedSet(self.counted(|it| Ok((it.string()?, it.score()?)))?)
            }
            tag::SORTED_SET_WITH_TEXT_SCORES => {
                Value::SortedSet(self.counted(|it| Ok((it.string()?, it.text_score()?)))?)
            }
            tag::SORTED_SET_ZIPLIST => {
                Value::SortedSet(pairs(self.unpack(packed::ziplist)?, |it| {
                    self.parse_score(it)
                })?)
            }
            tag::SORTED_SET_LISTPACK => {
                Value::SortedSet(pairs(self.unpack(packed::listpack)?, |it| {
                    self.parse_score(it)
                })?)
            }
            tag::STREAM_1 | tag::STREAM_2 | tag::STREAM_3 => {
                Value::Stream(stream::read(self, tag)?)
            }
            tag::STREAM_4 | tag::STREAM_5 if !self.is_of_valkey => {
                Value::Stream(stream::read(self, tag)?)
            }
            tag::MODULE => return Err(Error::Unsupported("the types of modules")),
            tag::EXPIRING_HASH..=tag::LAST_EXPIRING_HASH
                if tag == tag::EXPIRING_HASH || !self.is_of_valkey =>
            {
                Value::ExpiringHash(hash::read(self, tag)?)
            }
            _ if self.is_of_valkey => return Err(Error::UnknownType(tag)),
            tag::TEMPLATE_AND_LISTPACK..=tag::TEMPLATE_ID_AND_VALUES => {
                Value::Hash(template::read_hash(self, tag, templates)?)
            }
            tag::BITMAP => Value::String(bitmap::read(self)?),
            tag::ARRAY => return Err(Error::Unsupported("arrays")),
            tag::EXPIRING_SET_LISTPACK | tag::EXPIRING_SET => {
                return Err(Error::Unsupported("sets whose members expire"));
            }
            _ => return Err(Error::UnknownType(tag)),
        };
        let is_sound = match &value {
            Value::String(_) | Value::Stream(_) => true,
            Value::List(elements) | Value::Set(elements) => !elements.is_empty(),
            Value::Hash(fields) => !fields.is_empty(),
            Value::ExpiringHash(fields) => !fields.is_empty(),
            Value::SortedSet(members) if members.iter().any(|it| it.1.is_nan()) => {
                return Err(Error::Odd("scores that are not numbers"));
            }
            Value::SortedSet(members) => !members.is_empty(),
        };
        is_sound.then_some(value).ok_or(Error::Empty)
    }

    /// So many bytes, as an element of a value.
    pub(crate) fn element(&mut self, length: usize) -> Result<Blob<'v>, Error> {
        let bytes = self.bytes(length)?;
        self.spend(length)?;
        Ok(Blob::Borrowed(bytes))
    }

    /// A signed little-endian number of 1 to 8 bytes, as an element.
    pub(crate) fn integer(&mut self, width: usize) -> Result<Blob<'v>, Error> {
        let mut bytes = [0; 8];
        bytes[8 - width..].copy_from_slice(self.bytes(width)?);
        self.digits(i64::from_le_bytes(bytes) >> (64 - 8 * width))
    }

    pub(crate) fn digits(&mut self, number: i64) -> Result<Blob<'v>, Error> {
        self.spend(32)?;
        Ok(Blob::Owned(number.to_string().into_bytes()))
    }

    /// Pays for an element of so many bytes.
    pub(crate) fn spend(&mut self, bytes: usize) -> Result<(), Error> {
        let left = self.budget.checked_sub(bytes.saturating_add(ELEMENT_COST));
        *self.budget = left.ok_or(Error::TooLarge)?;
        Ok(())
    }

    /// Reads a string that has many elements packed into it.
    pub(crate) fn unpack(&mut self, format: packed::Format) -> Result<Vec<Blob<'v>>, Error> {
        let elements = match self.string()? {
            Blob::Borrowed(bytes) => format(&mut Reader::new(bytes, self.budget)),
            Blob::Owned(bytes) => format(&mut Reader::new(&bytes, self.budget)).map(|elements| {
                elements
                    .into_iter()
                    .map(|it| it.into_owned().into())
                    .collect()
            }),
        };
        // More input would not help.
        elements.map_err(|error| {
            if error == Error::Truncated {
                Error::Malformed
            } else {
                error
            }
        })
    }

    /// A count, and so many items. Nothing is allocated on the word of the count.
    pub(crate) fn counted<T>(
        &mut self,
        mut item: impl FnMut(&mut Self) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        (0..self.length()?).map(|_| item(self)).collect()
    }

    fn prefix(&mut self) -> Result<Prefix, Error> {
        let first = self.byte()?;
        Ok(Prefix::Length(match first {
            0x00..0x40 => first.into(),
            0x40..0x80 => u16::from_be_bytes([first - 0x40, self.byte()?]).into(),
            0x80 => u32::from_be_bytes(self.array()?).into(),
            0x81 => u64::from_be_bytes(self.array()?),
            0x82..0xc0 => return Err(Error::Malformed),
            0xc0.. => return Ok(Prefix::Encoding(first - 0xc0)),
        }))
    }

    /// One large element, or a listpack of small ones.
    fn list_node(&mut self) -> Result<Vec<Blob<'v>>, Error> {
        match self.length()? {
            1 => Ok(vec![self.string()?]),
            2 => self.unpack(packed::listpack),
            _ => Err(Error::Malformed),
        }
    }

    fn score(&mut self) -> Result<f64, Error> {
        self.array().map(f64::from_le_bytes)
    }

    fn text_score(&mut self) -> Result<f64, Error> {
        match self.byte()? {
            253 => Ok(f64::NAN),
            254 => Ok(f64::INFINITY),
            255 => Ok(f64::NEG_INFINITY),
            length => self
                .element(length.into())
                .and_then(|it| self.parse_score(it)),
        }
    }

    /// Redis writes at most 17 digits. More may be slow to round, which the budget pays for.
    fn parse_score(&mut self, text: Blob) -> Result<f64, Error> {
        let short = str::from_utf8(&text).ok().filter(|text| text.len() <= 40);
        let score = short
            .and_then(|text| text.parse().ok())
            .ok_or(Error::Malformed)?;
        let cost = scatterback_cost::rounding_work(&text, score) / DECODING_WORK;
        *self.budget = self.budget.checked_sub(cost).ok_or(Error::TooLarge)?;
        Ok(score)
    }
}

fn flatten<T>(lists: Vec<Vec<T>>) -> Vec<T> {
    lists.into_iter().flatten().collect()
}

fn pairs<'v, T>(
    elements: Vec<Blob<'v>>,
    mut second: impl FnMut(Blob<'v>) -> Result<T, Error>,
) -> Result<Vec<(Blob<'v>, T)>, Error> {
    let (mut elements, mut pairs) = (elements.into_iter(), Vec::new());
    while let Some(first) = elements.next() {
        pairs.push((first, second(elements.next().ok_or(Error::Malformed)?)?));
    }
    Ok(pairs)
}
