package io.stageflow.mail.filter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.FeedbackStage;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.mime.DecodedMessage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FilterInput;
import io.stageflow.mail.proto.FilterQuery;
import io.stageflow.mail.proto.FilterResult;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.sieve.Actions;
import io.stageflow.mail.sieve.Script;
import io.stageflow.mail.sieve.SieveException;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the active script of a mailbox on one delivery. Any error of the script means keep. */
public final class FilterStage implements FeedbackStage<Delivery> {
    private static final Logger LOGGER = LoggerFactory.getLogger(FilterStage.class);
    private static final FilterResult.Store KEEP = FilterResult.Store.getDefaultInstance();
    private static final byte[] INPUT_QUERY = FilterClient.createQuery(
                    FilterQuery.newBuilder().setInput(true))
            .build()
            .toByteArray();
    private static final Pattern KEYWORD = Pattern.compile("[!-~&&[^(){%*\"\\\\\\]]]{1," + Keywords.MAX_LENGTH + "}");

    /** A compiled script takes about ten times its size. */
    private static final int MAX_CACHED_SCRIPT_BYTES = 512 * 1024;

    private final String hostname;
    private final char hierarchyDelimiter;
    private final boolean canSend;
    private final StepBudgets budgets = new StepBudgets();
    private final Cache<ByteString, Script> scripts = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_SCRIPT_BYTES)
            .<ByteString, Script>weigher((content, _) -> content.size() + 100)
            .build();

    /** {@code canSend} says whether the node has a smarthost. */
    public FilterStage(String hostname, char hierarchyDelimiter, boolean canSend) {
        this.hostname = hostname;
        this.hierarchyDelimiter = hierarchyDelimiter;
        this.canSend = canSend;
    }

    @Override
    public byte[] createQuery() {
        return INPUT_QUERY;
    }

    @Override
    public Delivery completeItem(Delivery delivery, Context context) {
        Envelope envelope = Codec.decodeTrusted(Envelope::parseFrom, context.requestInput());
        FilterInput.Builder input =
                Codec.decodeTrusted(MailboxReply::parseFrom, context.queryResult()).getFilter().getInput().toBuilder()
                        .setMailbox(context.key())
                        .setReversePath(envelope.getReversePath())
                        .setRecipient(
                                findRecipient(envelope, context.requestKeys().indexOf(context.key())));
        return delivery.toBuilder()
                .setFiltering(delivery.getFiltering().toBuilder().setInput(input))
                .build();
    }

    private static String findRecipient(Envelope envelope, int keyIndex) {
        if (keyIndex < 0 || envelope.getRecipientsCount() == 0) {
            return "";
        }
        return envelope.getRecipients(
                keyIndex < envelope.getRecipientIndexesCount()
                        ? envelope.getRecipientIndexes(keyIndex)
                        : Math.min(keyIndex, envelope.getRecipientsCount() - 1));
    }

    @Override
    public Delivery processItem(Delivery delivery, Body body) {
        FilterInput input = delivery.getFiltering().getInput();
        DecodedMessage message =
                new DecodedMessage(delivery.getHeaderPrefix().toByteArray(), body, delivery.getAttachmentOffsetsList());
        if (Filters.isForwardKey(input.getMailbox()) && Redirects.isInLoop(input, message)) {
            LOGGER.warn("A message for key={} is dropped, because it is in a forwarding loop", input.getMailbox());
            return addResult(delivery, FilterResult.newBuilder());
        }
        if (input.getScript().isEmpty() || delivery.getIsUnsafe()) {
            return createFallback(delivery);
        }
        try {
            return addResult(delivery, runScript(delivery, input, message));
        } catch (SieveException _) {
            // The message of the exception may quote the mail, which must stay out of logs.
            return addResult(delivery, FilterResult.newBuilder().addStores(KEEP).setHasError(true));
        }
    }

    @Override
    public Delivery createFallback(Delivery delivery) {
        FilterInput input = delivery.getFiltering().getInput();
        FilterResult.Builder result = FilterResult.newBuilder();
        return addResult(
                delivery,
                Filters.isForwardKey(input.getMailbox())
                        ? result.addRedirects(
                                Redirects.createRedirect(input, Filters.getForwardAddress(input.getMailbox())))
                        : result.addStores(KEEP));
    }

    private static Delivery addResult(Delivery delivery, FilterResult.Builder result) {
        return delivery.toBuilder()
                .setFiltering(delivery.getFiltering().toBuilder().clearInput().setResult(result))
                .build();
    }

    private FilterResult.Builder runScript(Delivery delivery, FilterInput input, DecodedMessage message) {
        Instant time = Instant.ofEpochMilli(delivery.getReceivedEpochMillis());
        Actions actions = scripts.get(
                        input.getScript(), content -> Script.compileScript(content.asReadOnlyByteBuffer(), canSend))
                .computeActions(
                        new Script.Input(
                                message,
                                input.getReversePath(),
                                input.getRecipient(),
                                time,
                                name -> hasFolder(input, name)),
                        budgets.getStepLimit(input.getMailbox(), time.toEpochMilli()),
                        stepCount -> budgets.chargeSteps(input.getMailbox(), time.toEpochMilli(), stepCount));
        FilterResult.Builder result = FilterResult.newBuilder();
        actions.stores().forEach(store -> result.addStores(encodeStore(store)));
        if (!actions.redirectAddresses().isEmpty()) {
            // Forwarded spam would harm the reputation of the smarthost.
            if (!delivery.getIsJunk() && !Redirects.isInLoop(input, message)) {
                actions.redirectAddresses()
                        .forEach(address -> result.addRedirects(Redirects.createRedirect(input, address)));
            } else if (actions.stores().isEmpty()) {
                result.addStores(KEEP);
            }
        }
        if (actions.vacation() != null && !delivery.getIsJunk()) {
            new VacationReply(actions.vacation(), input, message).addReply(result, hostname, time);
        }
        return result;
    }

    private boolean hasFolder(FilterInput input, String scriptName) {
        String name = encodeFolderName(scriptName);
        boolean exists = Folders.isPermanent(name)
                || input.getFolderNamesList().contains(name)
                || input.getFolderNamesList().contains(findAlternativeName(scriptName));
        if (!exists && input.getLacksFolderNames()) {
            throw new SieveException("the mailbox has too many folders for mailboxexists");
        }
        return exists;
    }

    private FilterResult.Store encodeStore(Actions.Store store) {
        FilterResult.Store.Builder encoded = FilterResult.Store.newBuilder().setCreatesFolder(store.createsFolder());
        if (store.folderName() != null) {
            encoded.setFolderName(encodeFolderName(store.folderName()))
                    .setAlternativeName(findAlternativeName(store.folderName()));
            if (!Folders.isValidName(encoded.getFolderName())) {
                throw new SieveException("the folder name is invalid");
            }
        }
        // RFC 5232 section 2: invalid flags are ignored.
        for (String name : store.flags()) {
            Optional<SystemFlag> flag = Stream.of(SystemFlag.values())
                    .filter(candidate -> candidate.imapName.equalsIgnoreCase(name))
                    .findFirst();
            if (flag.isPresent()) {
                encoded.setFlagMask(encoded.getFlagMask() | flag.get().mask);
            } else if (KEYWORD.matcher(name).matches() && encoded.getKeywordsCount() < Keywords.MAX_COUNT) {
                encoded.addKeywords(name);
            }
        }
        return encoded.build();
    }

    /**
     * Sieve has names in UTF-8, but Roundcube writes modified UTF-7 unless {@code managesieve_mbox_encoding} is set.
     */
    private String findAlternativeName(String name) {
        return name.contains("&") && Folders.isValidName(name) ? convertDelimiters(name) : "";
    }

    private String encodeFolderName(String name) {
        return convertDelimiters(Folders.encodeName(name));
    }

    private String convertDelimiters(String name) {
        return Folders.normalizeInbox(Folders.swapDelimiters(name, hierarchyDelimiter));
    }
}
