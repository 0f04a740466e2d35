import assert from "node:assert/strict";
import { inspectScreen, readScreen, waitForText } from "../browser/steps";
import { BALLOT_TIME_MS, MockBoard } from "../mock/board";
import { PAGE_URL, type SiteTest } from "../mock/site";

const POLL_INTERVAL_MS = 10_000;
const WATCH_URL = `${PAGE_URL}#page=watch`;

export function registerWatchingTests(testSite: SiteTest): void {
  testSite(
    "a stalled board is interrupted, with the date, zone and age",
    async (page, { board }) => {
      await page.clock.install({ time: BALLOT_TIME_MS + 26 * 3_600_000 });
      board.stallTimeMs = BALLOT_TIME_MS;
      await page.goto(WATCH_URL);
      await inspectScreen(page, "watch-interrupted", "As of");
      assert.equal(await page.locator("h1").innerText(), "Voting is interrupted");
      assert.match(
        await readScreen(page),
        /Saved ballots are safe.*As of \d+ Feb 2020, [\d:]+ \S+ \(26 hours ago\)/s,
      );
      board.stage = "closed";
      await page.clock.fastForward(POLL_INTERVAL_MS);
      await waitForText(page, "Counting is interrupted");
      assert.doesNotMatch(await readScreen(page), /Absent/);
    },
  );

  testSite(
    "a reader's lost connection is not reported as the election's fault",
    async (page, site) => {
      await page.clock.install();
      await page.goto(WATCH_URL);
      await waitForText(page, "Polls are open");
      site.network = "losingRequests";
      await page.context().setOffline(true);
      await page.clock.fastForward(POLL_INTERVAL_MS);
      await inspectScreen(page, "watch-offline", "This device is offline");
      assert.doesNotMatch(
        await readScreen(page),
        /too few|of 4|No answer|interrupted|Polls are open/i,
      );
    },
  );

  const choices = { prototype: 21, constructor: 2, ["__proto__"]: 3, full: 4 };
  testSite(
    "the result counts choices whose ids are properties of every object",
    async (page, { board }) => {
      board.alterStatus = (status) => ({
        ...status,
        phase: "finished",
        result: {
          outcome: "certified",
          counted_ballot_count: 30,
          invalid_ballot_count: 0,
          tally: { constructor: { choices, blank: 0 } },
        },
      });
      await page.goto(WATCH_URL);
      await waitForText(page, "has the most votes");
      assert.match(await readScreen(page), /“prototype” has the most votes, ahead by 17/);
    },
    new MockBoard(4, {
      questions: [
        {
          id: "constructor",
          text: { en: "Which plant?" },
          choices: Object.keys(choices).map((id) => ({ id, text: { en: id } })),
        },
      ],
    }),
  );

  const mixers = Array.from({ length: 40 }, (_, index) => ({
    name: `${"Rechenzentrum".repeat(4)} ${index}`,
  }));
  const nodes = mixers.map((_, index) => ({ role: "mixer", index }) as const);
  testSite(
    "margins and alarms are one replica's claims, and a close result has a leader",
    async (page, { board }) => {
      await page.clock.install();
      board.stage = "closed";
      board.alterStatus = (status) => ({
        ...status,
        waiting: { ...status.waiting, nodes },
      });
      board.alterReport = (report) => ({
        ...report,
        health: {
          nodes: [
            { node: nodes[0]!, state: "unreachable", since_time_ms: BALLOT_TIME_MS },
            {
              node: nodes[1]!,
              state: "not_ready",
              since_time_ms: BALLOT_TIME_MS,
              alarm: "log.fork",
            },
          ],
          margins: [
            {
              threshold: "voting",
              role: "replica",
              available_count: 4,
              required_count: 3,
              member_count: 4,
            },
            {
              threshold: "decryption",
              role: "mixer",
              available_count: 25,
              required_count: 27,
              member_count: 40,
            },
          ],
        },
      });
      await page.goto(WATCH_URL);
      await inspectScreen(page, "watch-health", "This is a claim, not proof");
      assert.match(await readScreen(page), /As reported by one server, replica/);
      for (const text of [
        "2 too few",
        "(log.fork). This is a claim",
        "No answer",
        "and 37 more",
        "0 of 40 mixers",
      ])
        await waitForText(page, text);

      const tally = { bridge: { choices: { yes: 1_968_896, no: 1_969_886 }, blank: 5 } };
      const result = {
        outcome: "certified",
        counted_ballot_count: 3_938_787,
        invalid_ballot_count: 0,
        tally,
      } as const;
      board.alterStatus = (status) => ({ ...status, phase: "finished", result });
      await page.clock.fastForward(POLL_INTERVAL_MS);
      await inspectScreen(page, "watch-close-result", "“No” has the most votes, ahead by 990");
      assert.match(await readScreen(page), /49\.99%.*50\.01%.*Did not take part/s);
    },
    new MockBoard(4, { mixers }),
  );

  const MIXER = { role: "mixer", index: 0 } as const;
  const REPLICA = { role: "replica", index: 1 } as const;
  const createMargin = (
    threshold: "shuffle" | "decryption",
    role: "mixer" | "replica",
    count: number,
  ) => ({ threshold, role, available_count: count, required_count: 3, member_count: 4 }) as const;

  testSite(
    "a count that lacks a share says so, with the date since when",
    async (page, { board }) => {
      board.stage = "closed";
      board.alterStatus = (status) => ({
        ...status,
        phase: "decryption",
        waiting: { nodes: [MIXER], since_time_ms: Date.now() - 26 * 3_600_000 },
      });
      board.alterReport = (report) => ({
        ...report,
        health: {
          nodes: [{ node: MIXER, state: "unreachable", since_time_ms: BALLOT_TIME_MS }],
          margins: [createMargin("decryption", "mixer", 2)],
        },
      });
      await page.goto(WATCH_URL);
      await inspectScreen(page, "watch-blocked", "The count cannot finish until");
      assert.match(
        await readScreen(page),
        /not working since \d+ Feb 2020.*Saved ballots are safe.*Waiting for .* since \d+ \w+ \d{4},/s,
      );
      assert.match(
        (await page.locator("details", { hasText: "Technical detail" }).textContent())!,
        /As reported by one server, \W?replica \d/,
      );
    },
  );

  testSite("the forecast and the deadline are one replica's claims", async (page, { board }) => {
    await page.clock.install({ time: BALLOT_TIME_MS });
    board.getTimeMs = () => BALLOT_TIME_MS;
    board.stage = "closed";
    const timeMs = BALLOT_TIME_MS + 90_000;
    const [deadline, resultTime] = await page.evaluate(
      (timesMs) => timesMs.map((value) => new Date(value).toLocaleTimeString("en-GB")),
      [timeMs, timeMs + 60_000],
    );
    const forecast = {
      result_time_ms: timeMs + 60_000,
      blocked: false,
      deadlines: [MIXER, { role: "replica", index: 3 } as const].map((node) => ({
        node,
        time_ms: timeMs,
      })),
    };
    board.alterStatus = (status) => ({
      ...status,
      waiting: { ...status.waiting, nodes: [MIXER, REPLICA] },
    });
    board.alterReport = (report) => ({ ...report, forecast });
    await page.goto(WATCH_URL);
    await inspectScreen(page, "watch-forecast", `The result is expected at about ${resultTime}`);
    const text = await page.locator(".forecast").innerText();
    assert.deepEqual(text.match(/awaited until [\d:]+/g), [`awaited until ${deadline}`]);
    assert.match(
      text,
      /No deadline applies to replica 1.*one server, replica \d. This is not verified/s,
    );

    forecast.blocked = true;
    await page.clock.fastForward(POLL_INTERVAL_MS);
    await waitForText(page, "The count cannot finish with");
    assert.doesNotMatch(await readScreen(page), /is expected/);
  });

  testSite("a claim cannot put the result before the close", async (page, { board }) => {
    const forecast = { result_time_ms: Date.now(), blocked: true, deadlines: [] };
    board.alterReport = (report) => ({ ...report, forecast });
    await page.goto(WATCH_URL);
    await waitForText(page, "What happens next");
    assert.doesNotMatch(await readScreen(page), /is expected|cannot finish/);
  });

  testSite(
    "a dead replica is named at the top, and each step has one row",
    async (page, { board }) => {
      board.alterReport = (report) => ({
        ...report,
        health: {
          nodes: [{ node: REPLICA, state: "unreachable", since_time_ms: BALLOT_TIME_MS }],
          margins: (["replica", "mixer"] as const).flatMap((role) => [
            createMargin("shuffle", role, 3),
            createMargin("decryption", role, 3),
          ]),
        },
      });
      await page.goto(WATCH_URL);
      await inspectScreen(page, "watch-dead-replica", "3 of 4 servers");
      assert.match(
        await page.locator("h1 ~ .notice").innerText(),
        /since \d+ Feb 2020.*: replica 1\./,
      );
      assert.deepEqual((await readScreen(page)).match(/Shuffling|Decrypting/g), [
        "Shuffling",
        "Decrypting",
      ]);
    },
  );

  testSite(
    "without a status, the page names the operators and how to audit",
    async (page, site) => {
      await page.route(/signed-status/, (route) => route.abort());
      await page.goto(WATCH_URL);
      await inspectScreen(page, "watch-no-status", "Who runs this election");
      assert.match(
        await readScreen(page),
        /replica 0.*replica 3.*Get the .* program.*public record.*The election is verified/s,
      );
      assert.equal(
        await page.locator("pre").innerText(),
        `mixvote audit ${site.replicas.join(" ")} --election-id ${site.electionId}`,
      );
    },
  );

  testSite("too few ballots are no result", async (page, { board }) => {
    board.stage = "notCounted";
    await page.goto(WATCH_URL);
    await inspectScreen(
      page,
      "watch-no-result",
      `at least ${board.election.manifest.minimum_ballot_count} ballots`,
    );
    assert.equal(await page.locator("h1").innerText(), "No result");
  });

  testSite("a board without an entry is being set up", async (page, { board }) => {
    board.alterReport = (report) => ({ ...report, availability: "rejoining", log_size: 0 });
    board.alterStatusFile = (file) => ({ ...file, status: undefined, signatures: [] });
    await page.goto(WATCH_URL);
    await inspectScreen(page, "watch-starting", "The election is being set up");
    assert.doesNotMatch(await readScreen(page), /1970|interrupted/);
  });

  testSite(
    "replicas' shuffles are explained, and badges break no name at 320 px",
    async (page, { board }) => {
      board.stage = "closed";
      board.alterStatus = (status) => ({
        ...status,
        cascade: [
          { node: MIXER, start_time_ms: BALLOT_TIME_MS, outcome: "voided" },
          { node: REPLICA, start_time_ms: BALLOT_TIME_MS, outcome: "accepted" },
        ],
      });
      await page.goto(WATCH_URL);
      await waitForText(page, "Because a mixer was left out, servers shuffle too");
      await page.setViewportSize({ width: 320, height: 568 });
      await page.getByRole("combobox").selectOption("de");
      await inspectScreen(page, "watch-german", "Weil ein Mischer ausgelassen wurde");
      await page.setViewportSize({ width: 320, height: 568 });
      const { height } = (await page.locator(".timeline strong").first().boundingBox())!;
      assert.ok(height < 30, `the name is ${height} px high`);
    },
    new MockBoard(4, { mixers: [{ name: "Universitätsbibliothek" }] }),
  );

  testSite("a page that is opened during an outage recovers", async (page) => {
    await page.clock.install();
    await page.route(/election\.json/, (route) => route.fulfill({ status: 503 }), { times: 1 });
    await page.goto(WATCH_URL);
    await waitForText(page, "service is interrupted");
    await page.clock.fastForward(20_000);
    await waitForText(page, "Polls are open");
  });

  testSite("a truncated link is named as such", async (page, { electionId }) => {
    await page.goto(`${PAGE_URL}#election=${electionId.slice(0, 40)}`);
    await waitForText(page, "This link is incomplete");
  });
}
