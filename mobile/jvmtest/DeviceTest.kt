// Uses the package as a Kotlin application does. Each phase is a process; the first ends without closing its stores.

import java.io.File
import java.net.URI
import java.net.URLEncoder
import java.net.http.HttpClient
import java.net.http.HttpRequest
import java.net.http.HttpResponse
import java.util.concurrent.CompletableFuture
import java.util.concurrent.atomic.AtomicInteger
import korvel.mobile.*
import kotlin.test.assertEquals
import kotlin.test.assertFails
import kotlin.test.assertNull
import kotlin.test.assertTrue

private val storeKey = "k".repeat(32).toByteArray()
private val signInCount = AtomicInteger()
private lateinit var stateDirectory: File

fun main(arguments: Array<String>) {
    val (phase, directoryPath) = arguments
    stateDirectory = File(directoryPath)
    when (phase) {
        "link" -> linkAndReceive()
        "revoke" -> restartAndRevoke()
        else -> error("unknown phase $phase")
    }
    println("ok  Kotlin: $phase")
    Runtime.getRuntime().halt(0)
}

private fun linkAndReceive() {
    val laptop = createDevice("kofi", "laptop").apply { enrol(null, "kofi", "laptop") }
    val ama = createDevice("ama", "desktop").apply { enrol(null, "ama", "desktop") }
    val dismissed = createDevice("dismissed") { _, _ -> throw Exception("dismissed") }
    assertCode(Mobile.ErrorNotEnrolled) { dismissed.enterForeground() }
    assertCode(Mobile.ErrorSignIn) { dismissed.enrol(null, "kofi", "dismissed") }
    val phone = linkDevice(laptop, "phone", "phone 📱")

    assertCode(Mobile.ErrorTimeout) { phone.receive(Cancellation(1)) }
    val cancellation = Cancellation(Long.MAX_VALUE)
    val receiver = CompletableFuture.runAsync { assertCode(Mobile.ErrorCancelled) { phone.receive(cancellation) } }
    cancellation.cancel()
    receiver.get()

    val groupID = ama.createGroup(null)
    ama.addMembers(null, groupID, StringList().apply { add(phone.user) })
    ama.sendWithKey(null, groupID, "acknowledged".toByteArray(), "key 1")
    acknowledgeEvent(phone, receiveMessage(phone, "acknowledged"))

    val extension = createDevice("kofi", "phone")
    assertCode(Mobile.ErrorStoreInUse) { extension.enterForeground() }
    phone.enterBackground()
    assertCode(Mobile.ErrorBackground) { phone.receive(null) }
    ama.send(null, groupID, "unacknowledged".toByteArray())
    extension.enterForeground()
    receiveMessage(extension, "unacknowledged")
}

private fun restartAndRevoke() {
    val laptop = createDevice("kofi", "laptop").apply { enterForeground() }
    val phone = createDevice("kofi", "phone").apply { enterForeground() }
    val ama = createDevice("ama", "desktop").apply { enterForeground() }
    acknowledgeEvent(phone, receiveMessage(phone, "unacknowledged"))

    // The thief links a tablet and adds mallory.
    val groupID = phone.listGroups().get(0)
    val tablet = linkDevice(laptop, "tablet", "tablet")
    createDevice("mallory", "mallory").enrol(null, "mallory", "desktop")
    laptop.addMembers(null, groupID, StringList().apply { add("mallory") })

    val laptopID = findDevice(phone, "laptop").deviceID
    phone.revoke(null, laptopID)
    val progress = mutableListOf<RevocationStatus>()
    val status = phone.watchRevocation(null, laptopID) { progress.add(it) }
    assertTrue(progress.last().done && status.enforced && status.review.open)
    assertNull(progress.last().review)
    assertEquals(1, status.refreshedCount)
    assertEquals(Mobile.DeviceRevoked, findDevice(phone, "laptop").state)
    assertEquals(laptopID, findDevice(phone, "phone 📱").approvedBy)
    assertCode(Mobile.ErrorRevoked) { while (true) laptop.receive(null) }
    laptop.erase()
    assertCode(Mobile.ErrorNotEnrolled) { laptop.enterForeground() }

    val review = phone.getReview(null, laptopID)
    assertEquals("mallory", review.additions.get(0).user)
    val tabletID = review.devices.get(0).deviceID
    assertEquals(tablet.deviceID, tabletID)
    assertTrue(!phone.decideReview(null, review, StringList().apply { add(tabletID) }, null).open)
    assertEquals(Mobile.DeviceRevoked, findDevice(phone, "tablet").state)

    signInCount.set(0)
    val changes = phone.undoMembershipChanges(null, laptopID, 0, phone.listMembershipChanges(null, laptopID, 0))
    assertEquals(Mobile.ChangeStateUndone, changes.get(0).state)
    assertTrue(signInCount.get() > 0)

    phone.send(null, groupID, "after the revocation".toByteArray())
    receiveMessage(ama, "after the revocation")
    val members = ama.listMembers(groupID)
    assertEquals(listOf("ama", "kofi"), (0 until members.size()).map(members::get))
}

private fun linkDevice(approver: Device, storeName: String, deviceName: String): Device {
    val code = CompletableFuture<String>()
    val approval = code.thenApplyAsync { approver.approveLink(null, it) }
    val device = createDevice("kofi", storeName)
    device.link(null, "kofi", deviceName) { code.complete(it) }
    assertEquals(device.deviceID, approval.get())
    return device
}

private fun createDevice(user: String, storeName: String): Device =
    createDevice(storeName) { _, nonce -> requestToken(user, nonce) }

private fun createDevice(storeName: String, signIn: SignIn): Device {
    val config = Config()
    config.addresses = readProfileField("addresses")
    config.rootCertificates = stateDirectory.resolve("cluster").resolve(readProfileField("ca_file")).readText()
    config.rootKey = readProfileField("root_key")
    config.storePath = stateDirectory.resolve("$storeName.db").path
    config.signIn = signIn
    return Mobile.createDevice(config, storeKey)
}

private fun requestToken(user: String, nonce: String): String {
    signInCount.incrementAndGet()
    val url = "${readProfileField("issuer_url")}/token?user=$user&nonce=${URLEncoder.encode(nonce, Charsets.UTF_8)}"
    val request = HttpRequest.newBuilder(URI(url)).POST(HttpRequest.BodyPublishers.noBody()).build()
    return extractField(HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString()).body(), "id_token")
}

private fun readProfileField(name: String): String =
    extractField(stateDirectory.resolve("cluster/profile.json").readText(), name)

/** Returns a JSON string without escapes, or the items of an array of them, separated by spaces. */
private fun extractField(json: String, name: String): String =
    Regex(""""$name":\s*("[^"]*|\[[^]]*)""").find(json)!!.groupValues[1].replace(Regex("""[\[",\s]+"""), " ").trim()

private fun findDevice(sibling: Device, name: String): DeviceInfo {
    val devices = sibling.listDevices(null)
    return (0 until devices.size()).map(devices::get).single { it.name == name }
}

private fun acknowledgeEvent(device: Device, event: Event): Unit = device.acknowledge(EventList().apply { add(event) })

private fun receiveMessage(device: Device, expected: String): Event {
    while (true) {
        val event = device.receive(null)
        if (event.kind == Mobile.EventMessage) {
            assertEquals(expected, event.plaintext.decodeToString())
            return event
        }
        acknowledgeEvent(device, event)
    }
}

private fun assertCode(expected: String, call: () -> Unit) {
    val exception = assertFails(call)
    assertEquals(expected, Mobile.getErrorCode(exception as Exception), exception.message)
}
