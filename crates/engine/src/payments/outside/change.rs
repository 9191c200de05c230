//! What is small change in each asset. A node may have no price for its own, so this goes by the code.

use tallow_money::{Amount, Name};

/// Each power of ten of billionths, with the codes in which twice that covers a US cent. The rest take 0.02.
const CODES: [(u32, &str); 8] = [
    (2, "BTC"),
    (4, "ETH XAU"),
    (
        8,
        "AED BAM BGN BOB BRL BWP CNY DKK FJD GEL GHS GTQ HKD ILS LYD MAD MYR NOK PEN PGK PLN QAR RON SAR SEK TJS TND TTD",
    ),
    (
        9,
        "AFN ALL BDT BTN CVE CZK DOP DZD EGP ETB GMD HNL HTG INR ISK JMD JPY KES KGS LRD LSL MDL MKD MUR MXN MZN NAD NIO",
    ),
    (9, "NPR PHP RSD RUB SLE THB TRY TWD UAH UYU ZAR ZMW"),
    (10, "AMD AOA ARS CLP CRC HUF KRW KZT LKR MWK NGN PKR RWF SDG SOS XAF XOF YER"),
    (11, "BIF CDF COP GNF IDR IQD KHR MGA MMK MNT PYG TZS UGX UZS"),
    (12, "IRR LAK LBP VND"),
];

/// From one to about ten US cents' worth.
pub(super) fn small_change(asset: Name) -> Amount {
    let listed = CODES.iter().find(|(_, codes)| codes.split(' ').any(|code| code == asset.as_str()));
    Amount(2 * 10u64.pow(listed.map_or(7, |(power, _)| *power)))
}
