package io.stageflow.mail.sender;

import io.stageflow.mail.net.IpRange;

/** Packs a sender, which is an IPv4 address or an IPv6 /64, into one long. IPv4 uses a multicast prefix of IPv6. */
final class SenderKeys {
    private SenderKeys() {}

    static long createKey(long addressHigh, long addressLow) {
        return IpRange.isIpv4(addressHigh, addressLow) ? (-1L << Integer.SIZE) | addressLow : addressHigh;
    }

    static long createKey(IpRange address) {
        return createKey(address.high(), address.low());
    }

    /** Returns the key of the sender's IPv4 /24 or IPv6 /48. */
    static long getNetworkKey(long senderKey) {
        return senderKey & (isIpv4(senderKey) ? ~0xffL : ~0xffffL);
    }

    static IpRange toRange(long senderKey) {
        return isIpv4(senderKey)
                ? new IpRange(0, IpRange.IPV4_MAPPED_PREFIX | (senderKey & 0xffff_ffffL), IpRange.ADDRESS_BIT_COUNT)
                : new IpRange(senderKey, 0, Long.SIZE);
    }

    private static boolean isIpv4(long senderKey) {
        return senderKey >> Integer.SIZE == -1;
    }
}
