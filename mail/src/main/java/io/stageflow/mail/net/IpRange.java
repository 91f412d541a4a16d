package io.stageflow.mail.net;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A CIDR range. IPv4 is mapped into {@code ::ffff:0:0/96}, and an address is two longs, so matching allocates nothing.
 */
public record IpRange(long high, long low, int prefixLength) {
    public static final long IPV4_MAPPED_PREFIX = 0xffffL << 32;
    public static final int ADDRESS_BIT_COUNT = 128;

    public IpRange {
        high &= createMask(prefixLength);
        low &= createMask(prefixLength - Long.SIZE);
    }

    public static IpRange fromAddress(InetAddress address) {
        return fromBytes(address.getAddress());
    }

    /** Returns the range of one address of 4 or 16 bytes. */
    public static IpRange fromBytes(byte[] address) {
        ByteBuffer bytes = ByteBuffer.wrap(address);
        return bytes.remaining() == Integer.BYTES
                ? new IpRange(0, IPV4_MAPPED_PREFIX | Integer.toUnsignedLong(bytes.getInt()), ADDRESS_BIT_COUNT)
                : new IpRange(bytes.getLong(), bytes.getLong(), ADDRESS_BIT_COUNT);
    }

    /** Parses an address literal with an optional prefix length, such as {@code 192.0.2.0/24}. */
    public static IpRange parseRange(String text) {
        String[] parts = text.strip().split("/", 2);
        int bitCount = parts[0].contains(":") ? ADDRESS_BIT_COUNT : Integer.SIZE;
        String length = parts.length == 2 ? parts[1] : Integer.toString(bitCount);
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(parts[0]);
        if (address == null || !length.matches("[0-9]{1,3}") || Integer.parseInt(length) > bitCount) {
            throw new IllegalArgumentException(
                    "'%s' is not an IP address or a range such as 192.0.2.0/24".formatted(text));
        }
        IpRange range = fromAddress(address);
        return new IpRange(range.high, range.low, ADDRESS_BIT_COUNT - bitCount + Integer.parseInt(length));
    }

    public static boolean isInAnyRange(List<IpRange> ranges, long addressHigh, long addressLow) {
        for (int index = 0; index < ranges.size(); index++) {
            if (ranges.get(index).containsAddress(addressHigh, addressLow)) {
                return true;
            }
        }
        return false;
    }

    public static boolean isIpv4(long addressHigh, long addressLow) {
        return addressHigh == 0 && (addressLow & createMask(Integer.SIZE)) == IPV4_MAPPED_PREFIX;
    }

    public boolean containsAddress(long addressHigh, long addressLow) {
        return (addressHigh & createMask(prefixLength)) == high
                && (addressLow & createMask(prefixLength - Long.SIZE)) == low;
    }

    /** Returns the first address, in 4 or 16 bytes. */
    public byte[] toBytes() {
        return isIpv4(high, low)
                ? ByteBuffer.allocate(Integer.BYTES).putInt((int) low).array()
                : ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
    }

    @Override
    public String toString() {
        int bitCount = isIpv4(high, low) ? Integer.SIZE : ADDRESS_BIT_COUNT;
        return NetUtil.bytesToIpAddress(toBytes())
                + (prefixLength == ADDRESS_BIT_COUNT ? "" : "/" + (prefixLength - ADDRESS_BIT_COUNT + bitCount));
    }

    private static long createMask(int bitCount) {
        return bitCount <= 0 ? 0 : -1L << Math.max(0, Long.SIZE - bitCount);
    }
}
