// Three zone servers own players and read shared state from memory on a 20 Hz tick. A player
// changes zone, and a zone restarts. Kill a storage node meanwhile. See docs/c-library.md.
using System;
using System.Collections.Generic;
using System.Linq;
using System.Text;
using System.Threading;
using RingKV;

/// <summary>One zone server. In production each is a process.</summary>
sealed class Zone : IDisposable
{
    public const string GuildKey = "guild/iron-wolves", PricePrefix = "market/price/";

    public readonly string Name;
    public readonly Writer Writer;
    public readonly SortedDictionary<string, long> StepCounts = new SortedDictionary<string, long>(StringComparer.Ordinal);
    readonly Client client;
    readonly View view;
    readonly Reader reader;
    // The fields below cover the ticks since the last report.
    int changeCount;
    string treasury;
    long highestLagNanoseconds;

    /// <summary>Loads the shared state, and the players that the zone's name owns from an earlier run.</summary>
    public Zone(string addresses, string name)
    {
        Name = name;
        client = Client.Connect(addresses);
        Writer = client.OpenWriter(name);
        view = client.OpenView();
        reader = view.OpenReader();
        view.Watch(GuildKey).WaitAndDispose();
        view.WatchPrefix(PricePrefix).WaitAndDispose();
        AddPlayers(Writer.LoadOwnKeys("example/player/"));
    }

    public static byte[] EncodeNumber(long number) => Encoding.UTF8.GetBytes(number.ToString());

    public void AddPlayers(Future load)
    {
        using (load)
        {
            foreach (Item player in load.Wait()) StepCounts[player.Key.ToString()] = player.IsFound ? long.Parse(player.Value.ToString()) : 0;
        }
    }

    public long ReleasePlayer(string key)
    {
        long stepCount = StepCounts[key];
        StepCounts.Remove(key);
        Writer.Release(key, EncodeNumber(stepCount)).WaitAndDispose();
        return stepCount;
    }

    /// <summary>Never waits for the network: reads come from memory, and writes are queued.</summary>
    public void RunTick()
    {
        changeCount += reader.TakeChanges().Length;
        if (reader.TryGet(GuildKey, out Item guild)) treasury = guild.Value.ToString();
        highestLagNanoseconds = Math.Max(highestLagNanoseconds, view.LagNanoseconds);
        reader.EndTick();
        foreach (string key in StepCounts.Keys.ToArray()) Writer.Put(key, EncodeNumber(++StepCounts[key]));
    }

    public void PrintReport()
    {
        Console.WriteLine($"  {Name}: {StepCounts.Count} players, {changeCount} market and guild changes, guild treasury {treasury}, highest lag {highestLagNanoseconds / 1000000} ms");
        highestLagNanoseconds = changeCount = 0;
    }

    public void Dispose()
    {
        foreach (Handle handle in new Handle[] { reader, view, Writer, client }) handle.Dispose();
    }
}

static class Program
{
    const int PlayersPerZone = 20, PriceCount = 50, TickMilliseconds = 50;
    static long treasury = 5000;

    static int Main(string[] arguments)
    {
        if (arguments.Length < 1 || arguments.Length > 2)
        {
            Console.Error.WriteLine("usage: zones HOST:PORT[,...] [TICKS_PER_PHASE]");
            return 1;
        }
        using (Client client = Client.Connect(arguments[0]))
        using (Writer world = client.OpenWriter("world"))
        {
            RunDemonstration(arguments[0], world, arguments.Length == 2 ? int.Parse(arguments[1]) : 60);
        }
        Console.WriteLine("\nevery write was saved");
        return 0;
    }

    static void RunDemonstration(string addresses, Writer world, int ticksPerPhase)
    {
        Zone[] zones = Array.ConvertAll(new[] { "zone-1", "zone-2", "zone-3" }, name => new Zone(addresses, name));
        foreach (Zone zone in zones.Where(zone => zone.StepCounts.Count == 0))
        {
            for (int index = 0; index < PlayersPerZone; index++) zone.AddPlayers(zone.Writer.Acquire($"example/player/{zone.Name}-{index}"));
        }
        Console.WriteLine("every zone ticks at 20 Hz");
        RunPhase(world, zones, ticksPerPhase);
        Console.WriteLine("\na player moves from zone-1 to zone-2");
        MovePlayer(zones[0], zones[1]);
        RunPhase(world, zones, ticksPerPhase);
        Console.WriteLine("\nkill a storage node now, if you like");
        RunPhase(world, zones, ticksPerPhase);
        Console.WriteLine("\nzone-3 restarts");
        using (Zone predecessor = zones[2])
        {
            zones[2] = new Zone(addresses, predecessor.Name);
            if (!zones[2].StepCounts.SequenceEqual(predecessor.StepCounts)) throw new InvalidOperationException("the restarted zone loaded other players than it had saved");
        }
        RunPhase(world, zones, ticksPerPhase);
        foreach (Zone zone in zones) zone.Dispose();
    }

    static void RunPhase(Writer world, Zone[] zones, int tickCount)
    {
        for (int tick = 0; tick < tickCount; tick++)
        {
            for (int index = 0; index < PriceCount; index++) world.Put(Zone.PricePrefix + index, Zone.EncodeNumber(90 + (tick + index) % 20));
            world.Put(Zone.GuildKey, Zone.EncodeNumber(++treasury));
            Thread.Sleep(TickMilliseconds);
            foreach (Zone zone in zones) zone.RunTick();
        }
        world.Flush().WaitAndDispose();
        foreach (Zone zone in zones)
        {
            zone.Writer.Flush().WaitAndDispose();
            zone.PrintReport();
        }
    }

    /// <summary>The key has one owner at any time, and the new owner loads exactly what the old one released.</summary>
    static void MovePlayer(Zone from, Zone to)
    {
        string key = from.StepCounts.Keys.First();
        long releasedCount = from.ReleasePlayer(key);
        to.AddPlayers(to.Writer.Acquire(key));
        Console.WriteLine($"  {key}: released at step {releasedCount}, acquired at step {to.StepCounts[key]}");
        try
        {
            from.Writer.Put(key, Zone.EncodeNumber(0));
            from.Writer.Flush().WaitAndDispose();
            throw new InvalidOperationException("a write by the previous owner did not fail");
        }
        catch (RingKVException error) when (error.Status == Status.NotOwner)
        {
            Console.WriteLine($"  a late write by {from.Name} fails: {error.Message}");
        }
    }
}
