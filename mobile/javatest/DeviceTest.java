import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import korvel.mobile.*;

/** Uses the Java binding as an application does. Each phase is a process; the first ends without closing its stores. */
public class DeviceTest {
    private static final byte[] STORE_KEY = "k".repeat(32).getBytes(UTF_8);
    private static Path outputDirectory;

    private interface Call {
        void run() throws Exception;
    }

    public static void main(String[] arguments) throws Exception {
        outputDirectory = Path.of(arguments[1]);
        switch (arguments[0]) {
            case "link" -> linkAndReceive();
            case "revoke" -> restartAndRevoke();
            default -> throw new IllegalArgumentException("unknown phase " + arguments[0]);
        }
        System.out.println("ok  " + arguments[0]);
        Runtime.getRuntime().halt(0);
    }

    private static void linkAndReceive() throws Exception {
        Device laptop = createDevice("kofi", "laptop"), phone = createDevice("kofi", "phone");
        Device ama = createDevice("ama", "desktop");
        assertCode(Mobile.ErrorNotEnrolled, phone::enterForeground);
        Device dismissed = createDevice("dismissed", (cancellation, nonce) -> { throw new Exception("dismissed"); });
        assertCode(Mobile.ErrorSignIn, () -> dismissed.enrol(null, "kofi", "dismissed"));
        laptop.enrol(null, "kofi", "laptop");
        ama.enrol(null, "ama", "desktop");

        var code = new CompletableFuture<String>();
        var approval = startTask(() -> laptop.approveLink(null, code.get()));
        phone.link(null, "kofi", "phone 📱", code::complete);
        assertEquals(phone.getDeviceID(), approval.get());

        assertCode(Mobile.ErrorTimeout, () -> phone.receive(new Cancellation(1)));
        var cancellation = new Cancellation(Long.MAX_VALUE);
        var receiver = startTask(() -> getCode(() -> phone.receive(cancellation)));
        cancellation.cancel();
        assertEquals(Mobile.ErrorCancelled, receiver.get());

        String groupID = ama.createGroup(null);
        var users = new StringList();
        users.add(phone.getUser());
        ama.addMembers(null, groupID, users);
        ama.send(null, groupID, "acknowledged".getBytes(UTF_8), "key 1");
        phone.acknowledge(receiveMessage(phone, "acknowledged"));

        Device extension = createDevice("kofi", "phone");
        assertCode(Mobile.ErrorStoreInUse, extension::enterForeground);
        phone.enterBackground();
        assertCode(Mobile.ErrorBackground, () -> phone.receive(null));
        ama.send(null, groupID, "unacknowledged".getBytes(UTF_8), "key 2");
        extension.enterForeground();
        receiveMessage(extension, "unacknowledged");
    }

    private static void restartAndRevoke() throws Exception {
        Device laptop = createDevice("kofi", "laptop"), phone = createDevice("kofi", "phone");
        Device ama = createDevice("ama", "desktop");
        laptop.enterForeground();
        phone.enterForeground();
        ama.enterForeground();
        phone.acknowledge(receiveMessage(phone, "unacknowledged"));

        String groupID = phone.listGroups().get(0), laptopID = findDevice(phone, "laptop").getDeviceID();
        phone.revoke(null, laptopID);
        RevocationStatus status = phone.waitForRevocation(null, laptopID);
        assertEquals(true, status.getDone());
        assertEquals(1L, status.getRefreshedCount());
        assertEquals("revoked", findDevice(phone, "laptop").getState());
        assertEquals("active", findDevice(phone, "phone 📱").getState());
        assertCode(Mobile.ErrorRevoked, () -> laptop.send(null, groupID, "stolen".getBytes(UTF_8), ""));
        laptop.erase();
        assertCode(Mobile.ErrorNotEnrolled, laptop::enterForeground);

        phone.send(null, groupID, "after the revocation".getBytes(UTF_8), "");
        receiveMessage(ama, "after the revocation");
    }

    private static Device createDevice(String user, String storeName) throws Exception {
        return createDevice(storeName, (cancellation, nonce) -> requestToken(user, nonce));
    }

    private static Device createDevice(String storeName, SignIn signIn) throws Exception {
        var config = new Config();
        config.setAddresses(readProfileField("addresses"));
        Path certificatePath = outputDirectory.resolve("cluster").resolve(readProfileField("ca_file"));
        config.setRootCertificates(Files.readString(certificatePath));
        config.setStorePath(outputDirectory.resolve(storeName + ".db").toString());
        config.setSignIn(signIn);
        return Mobile.createDevice(config, STORE_KEY);
    }

    private static String requestToken(String user, String nonce) throws Exception {
        String query = "user=" + user + "&nonce=" + URLEncoder.encode(nonce, UTF_8);
        var request = HttpRequest.newBuilder(URI.create(readProfileField("issuer_url") + "/token?" + query))
                .POST(HttpRequest.BodyPublishers.noBody()).build();
        var response = HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
        return extractField(response.body(), "id_token");
    }

    private static String readProfileField(String name) throws Exception {
        return extractField(Files.readString(outputDirectory.resolve("cluster/profile.json")), name);
    }

    /** Returns a JSON string without escapes, or the items of an array of them, separated by spaces. */
    private static String extractField(String json, String name) {
        var matcher = Pattern.compile('"' + name + "\":\\s*(\"[^\"]*|\\[[^]]*)").matcher(json);
        return matcher.results().findFirst().orElseThrow().group(1).replaceAll("[\\[\",\\s]+", " ").strip();
    }

    private static DeviceInfo findDevice(Device sibling, String name) throws Exception {
        DeviceList devices = sibling.listDevices(null);
        for (long index = 0; ; index++) {
            if (devices.get(index).getName().equals(name)) {
                return devices.get(index);
            }
        }
    }

    private static Event receiveMessage(Device device, String expected) throws Exception {
        while (true) {
            Event event = device.receive(null);
            if (event.getKind().equals(Mobile.EventMessage)) {
                assertEquals(expected, new String(event.getPlaintext(), UTF_8));
                return event;
            }
            device.acknowledge(event);
        }
    }

    private static FutureTask<String> startTask(Callable<String> callable) {
        var task = new FutureTask<>(callable);
        CompletableFuture.runAsync(task);
        return task;
    }

    private static String getCode(Call call) {
        try {
            call.run();
            return "";
        } catch (Exception exception) {
            return Mobile.getErrorCode(exception);
        }
    }

    private static void assertCode(String expected, Call call) {
        assertEquals(expected, getCode(call));
    }

    private static void assertEquals(Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError("got " + actual + ", expected " + expected);
        }
    }
}
