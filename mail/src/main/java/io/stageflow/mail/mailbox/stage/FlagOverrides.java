package io.stageflow.mail.mailbox.stage;

import io.stageflow.mail.proto.FlagOverride;
import io.stageflow.mail.proto.StoredMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * The flags of those messages in one block of the {@link ModSequenceTable} whose last event was a bulk change. Such a
 * change writes the block anyway, and leaves the records outdated. See journal/bulk-commands.md.
 */
final class FlagOverrides {
    /** Their masks of UIDs are disjoint and not empty. */
    private final List<FlagOverride.Builder> overrides = new ArrayList<>(0);

    void decodeOverrides(List<FlagOverride> encoded) {
        encoded.forEach(override -> overrides.add(override.toBuilder()));
    }

    List<FlagOverride> encodeOverrides() {
        List<FlagOverride> encoded = new ArrayList<>(overrides.size());
        for (FlagOverride.Builder override : overrides) {
            encoded.add(override.build());
        }
        return encoded;
    }

    /** {@code index} is that of a UID in the block, which must have no override. */
    void addOverride(int index, int flagMask, long keywordMask, long changeNumber) {
        for (FlagOverride.Builder override : overrides) {
            if (override.getChangeNumber() == changeNumber
                    && override.getFlagMask() == flagMask
                    && override.getKeywordMask() == keywordMask) {
                override.setUidMask(override.getUidMask() | 1L << index);
                return;
            }
        }
        overrides.add(FlagOverride.newBuilder()
                .setUidMask(1L << index)
                .setFlagMask(flagMask)
                .setKeywordMask(keywordMask)
                .setChangeNumber(changeNumber));
    }

    void removeOverride(int index) {
        int position = findOverride(index);
        if (position >= 0) {
            FlagOverride.Builder override = overrides.get(position);
            if (override.setUidMask(override.getUidMask() & ~(1L << index)).getUidMask() == 0) {
                overrides.remove(position);
            }
        }
    }

    /** Makes {@code record} what a change of that single message would have stored. */
    void applyOverride(int index, StoredMessage.Builder record) {
        int position = findOverride(index);
        if (position >= 0) {
            FlagOverride.Builder override = overrides.get(position);
            record.setFlagMask(override.getFlagMask())
                    .setKeywordMask(override.getKeywordMask())
                    .setChangeNumber(override.getChangeNumber())
                    .clearSourceUid();
        }
    }

    private int findOverride(int index) {
        for (int position = 0; position < overrides.size(); position++) {
            if ((overrides.get(position).getUidMask() & 1L << index) != 0) {
                return position;
            }
        }
        return -1;
    }
}
