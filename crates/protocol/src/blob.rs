//! Encodes fields that hold [`Bytes`] as strings of bytes: `#[cbor(n(3), with = "blob")]`.

use crate::Slot;
use bytes::Bytes;
use minicbor::bytes::ByteSlice;
use minicbor::data::Type;
use minicbor::decode::{self, Decoder};
use minicbor::encode::{self, Encoder, Write};

type Encoded<W> = Result<(), encode::Error<<W as Write>::Error>>;

/// [`Bytes`], or something that contains them.
pub trait Blob: Sized {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Encoded<W>;
    fn read(decoder: &mut Decoder) -> Result<Self, decode::Error>;
}

pub fn encode<C, W: Write>(blob: &impl Blob, encoder: &mut Encoder<W>, _: &mut C) -> Encoded<W> {
    blob.write(encoder)
}

pub fn decode<C, B: Blob>(decoder: &mut Decoder, _: &mut C) -> Result<B, decode::Error> {
    B::read(decoder)
}

impl Blob for Bytes {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Encoded<W> {
        encoder.bytes(self)?.ok()
    }

    fn read(decoder: &mut Decoder) -> Result<Self, decode::Error> {
        decoder.bytes().map(Bytes::copy_from_slice)
    }
}

impl<B: Blob> Blob for Option<B> {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Encoded<W> {
        match self {
            Some(blob) => blob.write(encoder),
            None => encoder.null()?.ok(),
        }
    }

    fn read(decoder: &mut Decoder) -> Result<Self, decode::Error> {
        match decoder.datatype()? {
            Type::Null => decoder.null().map(|()| None),
            _ => B::read(decoder).map(Some),
        }
    }
}

impl<B: Blob> Blob for Vec<B> {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Encoded<W> {
        encoder.array(self.len() as u64)?;
        self.iter().try_for_each(|blob| blob.write(encoder))
    }

    fn read(decoder: &mut Decoder) -> Result<Self, decode::Error> {
        let length = decoder.array()?;
        let length = length.ok_or_else(|| decode::Error::message("a list has no length"))?;
        (0..length).map(|_| B::read(decoder)).collect()
    }
}

/// A key, with its slot.
impl Blob for (Slot, Bytes) {
    fn write<W: Write>(&self, encoder: &mut Encoder<W>) -> Encoded<W> {
        encoder
            .encode((self.0, <&ByteSlice>::from(&self.1[..])))?
            .ok()
    }

    fn read(decoder: &mut Decoder) -> Result<Self, decode::Error> {
        let (slot, key): (Slot, &ByteSlice) = decoder.decode()?;
        Ok((slot, Bytes::copy_from_slice(key)))
    }
}
