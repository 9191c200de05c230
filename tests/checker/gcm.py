"""STREAM's envelope: AES-256-GCM, from the OpenSSL that Python itself uses."""

import ctypes
import ctypes.util
import secrets

IV_BYTES, TAG_BYTES = 12, 16
GET_TAG, SET_TAG = 0x10, 0x11

OPENSSL = ctypes.CDLL(ctypes.util.find_library("crypto"))
OPENSSL.EVP_CIPHER_CTX_new.restype = OPENSSL.EVP_aes_256_gcm.restype = ctypes.c_void_p


def _cipher(key: bytes, iv: bytes, content: bytes, tag: bytes | None) -> tuple[bytes, bytes] | None:
    """Decrypts if it is given a tag. Gives the tag and the output, unless the tag is wrong."""
    context, size = ctypes.c_void_p(OPENSSL.EVP_CIPHER_CTX_new()), ctypes.c_int()
    output, tags = ctypes.create_string_buffer(len(content)), ctypes.create_string_buffer(tag or b"", TAG_BYTES)
    OPENSSL.EVP_CipherInit_ex(context, ctypes.c_void_p(OPENSSL.EVP_aes_256_gcm()), None, key, iv, tag is None)
    OPENSSL.EVP_CipherUpdate(context, output, ctypes.byref(size), content, len(content))
    if tag is not None:
        OPENSSL.EVP_CIPHER_CTX_ctrl(context, SET_TAG, TAG_BYTES, tags)
    sound = OPENSSL.EVP_CipherFinal_ex(context, output, ctypes.byref(size)) > 0
    if tag is None:
        OPENSSL.EVP_CIPHER_CTX_ctrl(context, GET_TAG, TAG_BYTES, tags)
    OPENSSL.EVP_CIPHER_CTX_free(context)
    return (tags.raw, output.raw) if sound else None


def seal(key: bytes, content: bytes) -> bytes:
    iv = secrets.token_bytes(IV_BYTES)
    return b"".join([iv, *(_cipher(key, iv, content, None) or ())])


def unseal(key: bytes, envelope: bytes) -> bytes | None:
    iv, rest = envelope[:IV_BYTES], envelope[IV_BYTES:]
    opened = _cipher(key, iv, rest[TAG_BYTES:], rest[:TAG_BYTES]) if len(rest) > TAG_BYTES else None
    return opened[1] if opened else None
