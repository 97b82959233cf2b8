package dev.slicerelay.edge.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.slicerelay.delivery.Grant;
import dev.slicerelay.delivery.Link;
import dev.slicerelay.protocol.AccessMessage;
import dev.slicerelay.protocol.FeedMessage;
import dev.slicerelay.protocol.Token;
import dev.slicerelay.protocol.TokenHolder;
import dev.slicerelay.security.AccessControl;
import dev.slicerelay.security.PublicCredential;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class ChildSessionTest {
    @Test
    void acceptsSubscriptionThatOvertakesTheTaskWhichOpensTheFeed() throws InterruptedException {
        TokenHolder holder = new TokenHolder("key", Token.Kind.OFFICE_EDGE, "1", "north");
        AccessMessage.Permit permit = new AccessMessage.Permit("north", 0, List.of(), new byte[0]);
        PublicCredential credential = new PublicCredential(holder, 1, new byte[0], permit, Grant.UNRESTRICTED, false);
        AccessControl access = createFake(
                AccessControl.class,
                (_, method, _) -> method.getName().equals("listCredentials") ? List.of(credential) : List.of());
        BlockingQueue<Runnable> linkTasks = new LinkedBlockingQueue<>();
        Link link = createFake(
                Link.class,
                (_, method, arguments) -> method.getName().equals("execute") && linkTasks.add((Runnable) arguments[0]));
        List<String> feedCalls = new ArrayList<>();
        FeedAcceptor feeds = (_, _, _) -> {
            feedCalls.add("openSession");
            return createFake(Link.Listener.class, (_, method, _) -> feedCalls.add(method.getName()));
        };
        ChildSession session =
                new ChildSession(new UpwardCall.Child(1, holder, "edge:7400"), credential, access, () -> true, link);
        session.start(createFake(ChildSession.Handler.class, (_, _, _) -> false), feeds, () -> {});
        Runnable sendCredentials = linkTasks.take();
        Runnable openFeed = linkTasks.take();

        sendCredentials.run();
        session.onMessage(new FeedMessage.Subscribe(new byte[0], 0, 0));
        openFeed.run();

        assertThat(feedCalls).containsExactly("openSession", "onMessage");
    }

    private static <T> T createFake(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
