//! Interledger codecs: ILPv4, STREAM, BTP, ILDCP and CCP.
