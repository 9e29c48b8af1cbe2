package admin_test

import (
	"context"
	"fmt"
	"strings"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
)

// searchUsers replaces the search text, and waits until the list has exactly the expected users.
func (p consolePage) searchUsers(text string, expected ...string) {
	p.Helper()
	p.EvaluateScript("(input => (input.focus(), input.select()))(document.querySelector('#prefix'))")
	p.PressKeys(text)
	p.waitForUsers(expected)
}

func (p consolePage) waitForUsers(expected []string) {
	p.Helper()
	p.WaitUntil("[...document.querySelectorAll('#users a')].map(link => link.textContent).join() === %q",
		strings.Join(expected, ","))
}

func testSearchIgnoresCaseAccentsAndOrder(p consolePage) {
	for _, user := range []string{"kofi", "Kofi.Mensah", "abena", "José.Núñez", "o'brien@example.com"} {
		p.enrolUser(user)
	}
	for _, step := range [][]string{
		{"Kofi", "kofi", "Kofi.Mensah"}, {"mensah", "Kofi.Mensah"}, {"jose", "José.Núñez"},
		{"Mensah, Kofi", "Kofi.Mensah"}, {"obrien", "o'brien@example.com"}, {"mensahx"},
	} {
		p.searchUsers(step[0], step[1:]...)
	}
	p.WaitForText("#users", "No user matches.")
}

func testExactMatchIsFirstAndSearchHasPages(p consolePage) {
	users := []string{"kojo"}
	for index := range 31 {
		users = append(users, fmt.Sprintf("Kojo.%02d", index))
	}
	requireNoError(p.TB, fixture.RunParallel(p.ctx, len(users), func(ctx context.Context, index int) error {
		config := p.BuildConfig(users[index], "laptop")
		config.KeyPackageCount = -1
		_, err := p.StartDevice(ctx, engine.Enrol, config)
		return err
	}))
	p.searchUsers("kojo", users[:30]...)
	p.ClickElement("#next-users")
	p.waitForUsers(users[30:])
	p.ClickElement("#first-users")
	p.waitForUsers(users[:30])
}

func testFormerHolderIsMarked(p consolePage) {
	const address = "efua@example.com"
	var laptops []*fixture.Device
	for _, subject := range []string{"former", "current"} {
		config := p.BuildConfig(address, subject+" laptop")
		config.SignIn = p.Cluster.BuildNamedSignIn(subject, address)
		laptop, err := p.StartDevice(p.ctx, engine.Enrol, config)
		requireNoError(p.TB, err)
		laptops = append(laptops, laptop)
	}
	p.searchUsers(address, address+"#2", address)
	p.WaitForText("#users li:first-child", "Signs in as "+address)
	p.WaitForText("#users li:last-child", "Former holder")
	p.ClickElement("#users li:first-child a")
	p.WaitForText("#devices", "current laptop")
	p.ClickElement("#users li:last-child a")
	p.WaitForText("#devices", "Former holder")
	p.saveScreenshot("former-holder")
	for _, button := range []string{buildRevokeSelector(laptops[0]), "#deactivate"} {
		p.ClickElement(button)
		p.WaitForText("#confirmation", "Former holder")
		p.ClickElement("#confirm")
		p.waitUntilHidden(button)
	}
	p.requireSuccess(laptops[1].CreateGroup(p.ctx))
	p.ClickElement("#audit-link")
	p.WaitForText("#organization-audit", "Former holder")
}
